# Bug 2605: a short array overwrote other defaults

**Found by.** A model that tested 0.10.0 and had not written it.

**How it showed.** `tau = [3]` gave `tau_2` the default of `tau_3`.

**Cause.** The library's lists mark a missing entry by the last one's default, and users' texts got that padding too.

**Fix.** Only a neuron that is given by NEST's name has lists. A stored run with padded values has another digest today, which its judgement works out and keeps as `copy_digest`.

**Test.** `test_a_short_array_leaves_further_parameters_their_defaults`, `test_a_run_with_a_short_array_goes_on_with_the_texts_defaults`.
