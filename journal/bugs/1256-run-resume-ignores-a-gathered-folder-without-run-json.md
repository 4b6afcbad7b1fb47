# Bug 1256: `run --resume` ignored a gathered folder whose `run.json` was damaged

**Found** in 0.8.2's tests by a model that had not written the code. It is a rest of [1176](1176-a-new-disk-keeps-a-gathered-folders-options.md). **Fixed.**

**How it showed.** One disk of two was restored from a backup of step 500. The other was new, and held its old folder of step 800 with a damaged `run.json`.
`run --resume` went on from step 500 without a word, and `resume` from step 800.

**Cause.** With `run --resume`, a new disk took folders in only if it had reported one of the run before the terms, and that report read only `run.json`.

**Fix.** The report reads the spare too, as the intake does. If the run has begun, the new disk also looks at folders that have neither, and says that it ignores them, as it does with `resume`.

**Tests.** `so_does_run_resume_if_that_folder_has_lost_its_run_json` and the test after it, in `tests/cli/test_tried_backups.py`.
