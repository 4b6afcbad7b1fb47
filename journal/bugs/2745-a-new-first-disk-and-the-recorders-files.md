# Bug 2745: with a new first disk, a script refuses its recorders' files

**Found** by a model that tested scripts that go on, and had not written them.

**How it shows.** `--out` is on local disks, and a recorder writes to a shared folder without `overwrite_files`. After the loss of the first disk, or with another first machine, the later job says that the file exists.

**Cause.** Only the first machine has `recorders-files`, the list of the files that the script has made.

**Why it is open.** The script checks the files before it starts any run, so the list cannot come with a run's files. The machines' commands would have to pass it on themselves. That was not tried.

**Test.** An expected failure in `tests/python/test_nest_missed_jobs.py`: `a_new_first_disk_takes_the_recorders_files`.
