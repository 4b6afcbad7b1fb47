# Bug 2745: with a new first disk, a script refused its recorders' files

**Found** by a model that tested scripts that go on, and had not written them.

**How it showed.** `--out` was on local disks, and a recorder wrote to a shared folder without `overwrite_files`. After the loss of the first disk, or with another first machine, the later job said that the file exists.

**Cause.** Only the first machine had `recorders-files`, the list of the files that the script has made. The script checks the files before it starts any run, so the list cannot come with a run's files.

**Fix.** The chief passes each name to the members before the file is made, in every job, and they keep a copy of the list. For a file that its own list lacks, the script asks them. A member without any run forgets its list, as the first machine does.
That costs one round of messages and a sync for each recorder that writes files, if the run is kept on several machines.

**Test.** `tests/python/test_nest_missed_jobs.py`: `new_disks_and_another_first_machine_take_the_recorders_files` and `no_machine_vouches_for_another_file`.
