# Bug 2841: an old disk breaks the budget after a kill in a save

**Found** by a model that tested the planned room before its release, and had not written it. 0.10.0 has it too.

**How it showed.** All machines were killed after a checkpoint was written and before it was declared, and one came back with an old disk. The next one or two resumes stopped for lack of room.

**Cause.** `CleanUp::make_room` removed nothing if the chosen checkpoint was unsaved and built on the saved one. So the old disk kept its chain beside the new one.

**Fix.** It keeps those two and the one before, with all that they may build on, and removes earlier checkpoints and links. A recovery still removes nothing there if a read has failed, or if another checkpoint of its step is the named one. Those two cases were not tried with an old disk.

**Test.** `test_an_old_disk_gives_up_its_slices_after_a_kill_in_a_save_too` in `tests/cli/disks/test_planned_room.py`. It holds the witness's write. Holding the mark's is too late, since the witness has then named the step.
