# Bug 2679: a repeated command erases `weights_digest`

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** A learning run with `--checkpoint-every never` had finished, and got its `run --resume` again. The new report lacked `weights_digest`, which was all that the run had of its weights.

**Cause.** The summary stands in for the state of such a run, and held no digest of the weights.

**Fix.** `Simulation::final_totals` lets an application add to the totals of a summary, and the simulator puts the digest there. Carrying it over from the earlier report was the other way, but a kill during the repeated command would lose it.
The summary of an earlier release has none, which was [2846](2846-an-earlier-releases-weights-digest-is-lost.md).

**Test.** `test_a_repeated_command_keeps_the_digest_of_weights_that_no_checkpoint_holds` in `tests/cli/saving/test_final_digest.py`. `Lab.check` now compares the digest of such runs too.
