# Bug 13: `run --resume` went on with a branch

**Found by.** Two models that tested the folders and the jobs of 0.4.0 independently.

**How it showed.** `run MODEL --resume`, on a branch whose values were MODEL's, exited with 0 and another record than
the model's.

**Cause.** Only the model's digest was compared, and not at all beside a damaged `run.json`.

**Fix.** `other_identity` compares model, origin and restarts, for commands and between machines. A machine whose folder
is damaged checks its command once it has the run from the others.

**Test.** `tests/cli/folders/test_identity.py`: `test_resuming_takes_only_the_very_same_run`,
`test_a_damaged_machine_checks_its_command_once_it_has_the_run`.
