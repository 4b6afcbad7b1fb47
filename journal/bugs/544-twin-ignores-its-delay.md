# Bug 544: a Poisson twin ignores its delay

**Found by.** A model that had not written the code, testing model files of 0.7.1.

**How it showed.** Two Poisson stimuli with equal `draws`, and delays of 1 and 3 ms, arrived in the same steps.

**Cause.** The counts are keyed by the step of arrival, so that neurons with different delays can be drawn in one vector. For one stimulus nobody can tell.

**Fix.** The model's reader finds the Poisson stimuli that share numbers. If their delays differ, each is keyed by its step of sending plus the first one's delay, so the first keeps its spikes. Keying every stimulus with `draws` by its sending is simpler, but would have changed nearly every script's record. A twin with one delay draws up to twice as many blocks. One with a delay for each target draws them neuron by neuron. Other stimuli cost one more branch for each block. Stored runs keep the old meaning as a [quirk](../quirks.md).

**What stays.** Which twin is the first was mended in [bug 661](661-twins-depend-on-their-order.md). If the first twin is removed, or gets another delay, the others' trains shift. A script's generators are still keyed by arrival, so after the same seed another delay gives another train, and not the same one later.

**Test.** `test_a_poisson_twin_arrives_after_its_own_delay` in `tests/cli/models/test_draws.py`.
