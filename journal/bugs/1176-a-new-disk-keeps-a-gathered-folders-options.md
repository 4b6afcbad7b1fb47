# Bug 1176: a new disk kept the options of a folder that was gathered on it

**Found** by the model that mended [1140](1140-a-folder-gathered-on-a-new-disk-is-not-heard.md), while it tried the cases beside that.

**How it showed.** One disk of two was restored from a backup, and the other's folder was copied into an empty run folder. After `resume --duration 90`, the new disk's `run.json` still had 80, under the highest revision, so it would win at the next start.
That disk got no machine file and no spare either. With `run --resume`, the folder was not taken in at all, and the run went on from the backup's step.

**Cause.** A new disk takes such a folder in only after the terms. Its revision and its mark then looked as if other machines had gone on in a shared folder, so the terms were not stored.
And with `run --resume`, the disk had set up a run of its own, to which the folder did not belong.

**Fix.** The terms get a revision above those of the gathered folders, and a mark that is taken in does not count as others' work. A disk that got `run --resume` takes the folder in once it knows the run.

**Test.** `a_new_disk_takes_the_steps_of_a_gathered_folder_but_the_options_of_the_command` in `tests/cli/test_tried_backups.py`.
