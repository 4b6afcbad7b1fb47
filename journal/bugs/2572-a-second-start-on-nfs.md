# Bug 2572: on NFS, a second start of a live script doubled or emptied its spike file

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** Both starts exited with 0, and the recorder's file had every spike twice, or none.

**Cause.** The script held a `flock` on the folder `--out`, which NFS keeps on each client. So the second start took the live file for an earlier start's.

**Fix.** The script holds an `fcntl` lock on the file `run-1/script.lock`, as a run does on its `lock`. It lies in that folder, so that `--out` lists only the runs, also after a kill.
Two other uses of `flock` remain, and neither must reach another machine: the tally of a script's workers is a nameless file, and `set_aside_if_broken` acts only on a folder that is not shared.

**Test.** `tests/python/test_nest_own_files.py`: `a_second_start_on_another_client_of_a_file_server_leaves_them_alone`.
