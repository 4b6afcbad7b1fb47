# Bug 3: a run removed the user's files in its folder

**Found by.** Three models that tested the folders, the jobs and the files of 0.4.0 independently.

**How it showed.** `run --out .` removed everything in `status/` and `rendezvous/`, every `machine-*.json`, and
`report.json`.

**Cause.** Only `model/`, `record/` and `checkpoints/` were looked for, and the clean-up went by folder or by prefix.

**Fix.** `own_names.cpp` knows the run's names. Every command refuses a folder that has held no run and has one of them,
before it makes its lock, and the clean-up removes exact patterns only. A folder without an intact `run.json` has held a
run if it has two of: a lock, stored files, and `model/given.toml`. A marker file would have been simpler, but stored
folders have none, and it would vouch for files that the user adds later. A folder that keeps only one of the three
signs beside its `model/` must be removed by hand.

**Test.** `tests/cli/folders/test_foreign_files.py`: `test_a_folder_without_a_run_is_refused_if_a_name_is_taken`,
`test_the_users_files_in_a_runs_folder_stay`.
