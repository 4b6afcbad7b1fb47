# Bug 384: an outdated spare of `run.json` was offered

**Found by.** A model that tested folders and saves.

**How it showed.** With a linked or write-protected `model/`, the advised `cp` brought earlier options back, and the run ended at an earlier duration.

**Cause.** The spare is not renewed there, but was offered all the same.

**Fix.** The spare lies beside `run.json`, so whatever can write one can write the other. Offering it only while `model/` took files was tried first, and failed once that took files again ([bug 415](415-deep-copy-offers-outdated-spare.md)).

**Test.** `test_the_spare_of_run_json_is_renewed_although_the_model_folder_takes_no_files` in `tests/cli/folders/test_folders_short_of_a_file.py`.
