# Bug 1261: a zeroed later block of the folder `slices` stops every resume

**Found** in 0.8.2's tests by a model that had not written the code, beside [1141](1141-a-broken-folder-of-all-slices.md).

**How it shows.** On one of three ext4 disks, `checkpoints/slices` has grown beyond one block, and a later block is zeroed. Each `resume` exits with status 3, "cannot create" and "Structure needs cleaning". No saved step is lost.

**Cause.** The names in that block look absent, and only making one fails. The look-up with which an epoch finds a broken `slices` passes, so the epoch writes there. `make_folder` then throws a plain `DiskError`, which counts as a failed write.

**Fix.** With `--hosts`, a rank that cannot make a name because the file system is corrupt leaves the empty file `is-broken` in the folder, and ends as if it had died.
Its launcher then [sets the whole folder aside](1262-a-broken-inode-at-the-top-of-a-folder.md), and joins the others again.

Under MPI the rank leaves the same file, the job ends with status 3, and the next one sets the folder aside.

That left out a single disk, a folder that cannot be renamed, and the library. So a corrupt `slices` or `bases` that refuses a name now also counts as damage to that folder. The run goes back to its last save, and writes into the folder's second name from then on, as it does after [1141](1141-a-broken-folder-of-all-slices.md).
Other folders that refuse a name are [bug 1262](1262-a-broken-inode-at-the-top-of-a-folder.md).

**Tests.** `test_a_folder_that_takes_no_new_name_stops_no_run` and `…_stops_only_one_job` in `tests/cli/disks/test_broken_folders.py`. `test_slices_go_to_their_second_folder_if_the_first_takes_no_new_name` is there too, and the library has `DamagedFolder.OfSlicesThatTakesNoNewNameStopsNoRun`.
