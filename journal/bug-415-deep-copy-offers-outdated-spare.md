# Bug 415: a deep copy offers an outdated spare of `run.json` (open)

**Found by.** A model that tested the fixes of folders and saves.

**How it shows.** A run with a linked `model/` gets another `--duration` and is copied with `cp -aL`. The copy loses its `run.json`, and the advised `cp` brings the earlier duration back.

**Cause.** The copy's `model/` takes files again, so this is what remains of [bug 384](bug-384-stale-spare-of-run-json.md). No fix was tried.

**Test.** `test_an_outdated_spare_is_not_offered_once_the_model_folder_takes_files_again` in `tests/cli/test_folders_short_of_a_file.py`, expected to fail.
