# Bug 1251: a new disk that two machines share took no gathered folder in

**Found** in 0.8.2's tests by a model that had not written the code. **Fixed.**

**How it showed.** One disk was restored from a backup of step 500. The other, which two machines share, was new, and held its old folder of step 800 in its empty run folder.
`resume` went on from step 500 without a word.

**Cause.** Only a member that was alone in its folder took anything in. On entry the first one always is, but after the terms nobody is.

**Fix.** The member that writes `run.json` takes the folders in, under the folder's lock. The others do so only if it has left one out, as after a failed read.
That is safe while no rank is at work in the folder: no member starts its ranks before all are ready, and a latecomer leaves a shared folder alone if that had a mark when it came.
Each member counts the gathered folders' epochs as older than the terms, or it would take the new mark for the work of others. See also [1252](1252-a-refused-duration-stays-on-a-new-disk.md).

**Cost.** On a new disk, each member lists the subfolders up to three more times.

**Test.** `so_does_a_new_disk_that_two_machines_share` in `tests/cli/test_tried_backups.py`.
