# Bug 2676: `gather` leaves the only intact model behind

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** One bit of the edge rows had flipped in the folder that was gathered into. `gather` exited with 0. Once the other folder was removed, no `resume` could load the model.

**Cause.** `gather` took the state, the record and the log, but never looked at the files of the model.

**Fix.** It checks each file that `run.json` lists, and replaces a damaged one by the other folder's, or by its spare there.

**Test.** `test_the_model_is_mended_from_the_other_folders` in `tests/cli/folders/test_gather.py`.
