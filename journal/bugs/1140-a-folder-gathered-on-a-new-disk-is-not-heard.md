# Bug 1140: a folder that is gathered on a new disk is not heard

**Found** in 0.8.2's tests by a model that had not written the code. It is a rest of [1134](1134-a-folder-gathered-on-the-second-machine.md), and 0.8.1 has it too.

**How it showed.** Two disks of three are restored from a backup that was tried with a short `--duration`. The intact folder is copied into the third machine's otherwise empty run folder. `resume` finishes at the trial's end with status 0, though a later step was saved. The gathered files stay. If the copy is that machine's run folder itself, `resume` asks for the options.

So it did beside a backup that had never been tried, if the run had been lengthened since.

**Cause.** A member reported its gathered folders only if it had a `run.json`, since that names the run. A new disk learns the run from the terms, which are too late for a question.

**Fix.** A member without a run reports the furthest gathered folder of each run: its epoch, its saved step and its options. The leader picks those of the run, whichever member has them.
If one has saved more than the members with the newest options, and in another epoch, `resume` asks for each option that differs. Asking after the terms was rejected, since the other machines would wait until `--timeout`.
[Bug 1176](1176-a-new-disk-keeps-a-gathered-folders-options.md) was found beside it.

**Cost.** Such a member looks through its subfolders once more. The list takes the place of one manifest in protocol 9.

**Tests.** `so_does_a_folder_that_is_gathered_on_a_new_disk` and the three tests after it, in `tests/cli/test_tried_backups.py`.
