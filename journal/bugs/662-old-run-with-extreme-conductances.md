# Bug 662: an old run with extreme conductances goes on unasked

**Found** before the release of 0.8.0 by a model that had not written the code, in its test of the fixes of models.

**How it showed.** A run of 0.7.1 with `iaf_cond_exp` and Poisson weights of 5e5 and -1e6 nS resumed without a question, to other samples than 0.7.1's.

**Cause.** The fix of bug 633 halves rough spans further, and has neither a quirk nor a row in the judgement.

**Open.** No fix was tried. The input that arrived decides whether a run was touched, and a model gives it no sharp bound. A quirk for all old runs of this neuron would keep their bits, but let a wrong run go on as if it were right.
A fix needs that quirk, and an estimate of the largest conductance that doubts few ordinary runs.

**Test.** `tests/cli/test_earlier_mistakes.py`: `a_run_with_extreme_conductances_is_doubted_or_goes_on_as_it_began`, an expected failure.
