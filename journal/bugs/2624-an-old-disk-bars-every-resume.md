# Bug 2624: an old disk of the planned size bars every resume

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** One of four disks was out of date, in a run with slices and the room that `plan` prints. Every `resume` stopped for lack of room on it.

**Cause.** Before it writes, a recovery removed old checkpoints, but no old links. Those went only after the present ones had been copied, so the disk had to hold two chains.

**Fix.** `CleanUp::make_room` also removes each older link on which no remaining checkpoint may build. A checkpoint whose description is lost keeps all links before it.

**Test.** `test_an_old_disk_gives_up_its_slices_before_it_gets_the_present_ones` in `tests/cli/disks/test_planned_room.py`.
