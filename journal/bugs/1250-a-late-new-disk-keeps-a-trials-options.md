# Bug 1250: a new disk that joined a waiting run kept the options of a gathered trial

**Found** in 0.8.2's tests by a model that had not written the code. It is a rest of [1176](1176-a-new-disk-keeps-a-gathered-folders-options.md). **Fixed.**

**How it showed.** A backup that had been tried with a short `--duration` was copied into an empty run folder, and that machine joined two that waited.
It kept the trial's options under a higher revision, so the next plain `resume` ended early.

**Cause.** The intake after the terms took a gathered folder's options if their revision was higher. The fix of 1176 raised the terms' revision above those, but a latecomer has no say in the terms.

**Fix.** An intake after the terms takes no options; see [1252](1252-a-refused-duration-stays-on-a-new-disk.md).

**Test.** `a_new_disk_that_joins_waiting_machines_drops_the_options_of_a_gathered_trial` in `tests/cli/test_tried_backups.py`.
