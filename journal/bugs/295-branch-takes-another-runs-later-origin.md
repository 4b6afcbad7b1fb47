# Bug 295: hosts whose origins were two runs of one model branched at the later step

**Found by.** The seeded test of swapped folders, which a model wrote for 0.5.0.

**How it showed.** One host's origin was a longer warm-up of the same model and seed. The others said that they branched at 30 ms, the branch began at 90 ms, and all exited with 0.

**Cause.** An origin was known only by its model, so the later step passed for that of a newer disk of the same run.

**Fix.** A branch's `run.json` has its origin's id. Origins that differ in both id and step are different. At one step they have one state, and stay accepted.

**Test.** `test_a_machine_with_a_longer_run_of_the_origins_model_is_turned_away` in `tests/cli/folders/test_identity.py`.
