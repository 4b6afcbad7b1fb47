# Bug 216: steps of 0.4.0 beyond its mark were not judged

**Found by.** A model that tested the fix of bug 193.

**How it showed.** 0.4.0 was killed between a checkpoint and its mark, or the mark was missing. The run passed as right,
and went on from the wrong checkpoint.

**Cause.** The steps to judge were taken from the mark, but a recovery loads the newest complete checkpoint. Nor could a
file that came back after the upgrade be told from this release's own, since both had format version 3.

**Fix.** Files now have version 4, so each one tells which release wrote it. Every start of an upgraded run finds the
last step of any file of an earlier release, also in leavers' folders. `run.json` notes how far that work has been judged,
and anything beyond it is judged again. Telling the files apart by their epochs failed on paper: an epoch of which no file
is present at the upgrade has no known place in the order. It costs one opened file for each epoch, and a run is also
refused if only its unsaved steps were wrong.

**Test.** `tests/cli/releases/test_earlier_releases.py`: `test_a_wrong_run_is_known_without_its_mark`,
`test_wrong_files_that_come_back_after_the_upgrade_are_judged`.
