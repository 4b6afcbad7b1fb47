# Bug 1262: a broken inode at the top of a run's folder stops every resume

**Mended for most of the program's runs, and open for the library.** Found in 0.8.2's tests by a model that had not written the code, beside [1141](1141-a-broken-folder-of-all-slices.md).

**How it shows.** On one of three ext4 disks, the inode of `run.json`, `checkpoints`, `record` or `model` is broken. Each `resume` exits with status 3, "cannot examine" and "Structure needs cleaning", though the other disks have everything. No saved step is lost.

**Cause.** Such an entry can be neither removed, renamed nor replaced, and these four have no second name under which a run could write.

**Fix.** One rule serves this and [1261](1261-a-zeroed-later-block-of-slices.md): a machine whose folder is corrupt renames the whole folder, and joins with an empty one, as after the loss of its disk.
The launcher looks at the run's names at the top before it enters. Nothing is removed, and the user's own files move into the new folder.

- Only `EUCLEAN` and `EBADMSG` count, by which a file system says that its own structures are wrong. `EIO` may pass, and must not cost a disk.
- The folder must hold exactly one `machine-N.json`, and the command a list of several machines. A shared folder is the run's only one, and has a file for each.
- The command then only resumes, even if it was `run --resume`, so that it can begin no new run.

Second names for the four entries were weighed. They would have to reach every reader, and would not help with the next broken name.

**Under MPI** each rank takes the same look before it enters, and a node's ranks take turns by a lock on the folder itself. Ranks have no `machine-N.json`, so every epoch keeps the empty file `has-other-disks` in a folder that is one of several, and removes it from one that is not.
A run of an earlier release gets it at its first resume. The marks tell the same, but lie in `checkpoints`, which may be what is broken.
Asking the other ranks whether their folder is intact was rejected: a cache of NFS could make a job's only folder pass for two.

**What remains open.** The library does not rename its application's folder. It holds no lock on that, so a process that wakes late could take the folder from its successor, and the application may be using other files there.
A folder that is a mount point, holds the working folder, or lies in one that the user may not
write to cannot be renamed. There the user empties or replaces the folder, and resumes.
The same holds for a folder that lacks the sign which the command looks for: an MPI job's after `--hosts` or after a job of an earlier release, and that of `--hosts` after only MPI jobs.

**Tests.** `tests/cli/disks/test_broken_folders.py`, with expected failures for a working folder and for one without the sign. For the library, `DamagedFolder.OfAllCheckpointsOnOneOfThreeDisksStopsNoRun` is an expected failure.
