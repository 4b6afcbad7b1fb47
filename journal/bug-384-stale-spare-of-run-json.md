# Bug 384: an outdated spare of `run.json` was offered

**Found by.** A model that tested folders and saves.

**How it showed.** With a linked or write-protected `model/`, the advised `cp` brought earlier options back, and the run ended at an earlier duration.

**Cause.** The spare is not renewed there, but was offered all the same.

**Fix.** It is offered only while `model/` takes files.

**What remains.** If `model/` is made writable again, and `run.json` is lost before the next `resume` has renewed the spare, the old one is offered. No fix for that was tried: nothing in the folder shows that the spare has missed a command.

**Test.** `test_an_outdated_spare_of_run_json_is_not_offered` in `tests/cli/test_folders_short_of_a_file.py`. `test_an_outdated_spare_is_not_offered_once_the_model_folder_takes_files_again` is expected to fail.
