# Bug 44: a leaver's later state was ignored beside an old disk

**Found by.** A model that tested the operator's work on the folders of 0.4.0 independently.

**How it showed.** With the leaver's folder inside an old one, `resume` ended at the old duration with status 0, and
`branch` began at the old step.

**Cause.** Only checkpoints and segments were taken from subfolders.

**Fix.** A subfolder's `run.json` with the run's id counts as that machine's would: the highest revision gives the
options, and a branch begins at the latest saved step.

**Test.** `tests/cli/folders/test_identity.py`: `test_a_leavers_later_state_counts_beside_an_old_disk`.
