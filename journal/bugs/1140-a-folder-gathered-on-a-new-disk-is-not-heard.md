# Bug 1140: a folder that is gathered on a new disk is not heard

**Found** in 0.8.2's tests by a model that had not written the code. It is a rest of [1134](1134-a-folder-gathered-on-the-second-machine.md), and 0.8.1 has it too. **Open.**

**How it shows.** Two disks of three are restored from a backup that was tried with a short `--duration`. The intact folder is copied into the third machine's otherwise empty run folder. `resume` finishes at the trial's end with status 0, though a later step was saved. The gathered files stay. If the copy is that machine's run folder itself, `resume` asks for the options.

**Cause,** by reading. `survey_folder` reports gathered folders that have come further only for a folder with its own `run.json`, and `doubt_of` hears only copies that equal the newest.

**Fix.** Not tried.

**Test.** The expected failure is `so_does_a_folder_that_is_gathered_on_a_new_disk` in `tests/cli/test_tried_backups.py`.
