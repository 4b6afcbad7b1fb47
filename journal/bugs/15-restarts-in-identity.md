# Bug 15: `--restart` was no part of a branch's identity

**Found by.** A model that tested the folders of 0.4.0 independently, and one that reviewed the causes.

**How it showed.** Branches that differed only in their restarts passed for each other: under `--resume`, between hosts,
and as subfolders of a run or its origin.

**Cause.** Restarts stood only in `model/saved-with.toml`.

**Fix.** `run.json` has the digest of a branch's restarts and its origin's, which stored branches get from that file. A
new branch also mixes it into the digest of its checkpoints and segments, so these count for no other, even without a
`run.json` beside them. Stored branches keep their digest, and there a subfolder is told apart by its run's id. One of
0.4.0 that has also lost its `run.json` cannot be told apart.

**Test.** `tests/cli/folders/test_identity.py`: `test_resuming_takes_only_the_very_same_run`,
`test_a_stored_branch_is_known_by_its_restarts_too`, `test_no_run_takes_the_files_of_another_below_it`,
`test_a_machine_with_another_branch_is_turned_away`.
