# Bug 195: `branch --resume` refused a branch of 0.4.0 that added noise

**Found by.** A model that tested this release's fixes of the engine.

**How it showed.** The same command was said to give another model.

**Cause.** An added generator always got today's default `dt`.

**Fix.** `run.json` says which release began the run, and an added stimulus gets that one's defaults.

**Test.** `tests/cli/releases/test_upgraded_clusters.py`: `test_a_stored_branch_keeps_the_default_of_the_noise_that_it_added`.
