# Bug 2683: `gather` from a live folder spoils a good backup

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** `gather BACKUP RUN` exited with 0 while the run went on. The backup then had a mark for steps that it lacked, and could not be read.

**Cause.** Only the first folder's lock was tested. And the other's mark was read after its files had been taken, so it could be of a later save.

**Fix.** `gather` refuses another folder that is in use. It also reads the mark before the files, so a run that starts meanwhile cannot hand it a later one.

**Test.** `test_a_folder_whose_run_is_going_on_is_refused` in `tests/cli/folders/test_gather.py`.
