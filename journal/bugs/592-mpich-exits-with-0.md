# Bug 592: MPICH's `mpirun` exited with 0 for an unfinished run

**Found by.** The project's own manual stated it as a limit. A model that had not written the code made a script of it.

**How it showed.** SIGUSR1 went to `mpirun`. The run saved and stopped, each rank exited with 3, and `mpirun` with 0: at the first try with one process, and within 16 tries with two.

**Cause.** Once the proxy of MPICH 4.0 has passed on a signal, it reports 0 for each task that it collects after all output has closed. While some output is open, it collects a task after each event, with its true status.

**Fix.** The first task forks a small child (`StatusKeeper`) that holds the task's own output open. When the task has ended, the child writes a line end there, and leaves once the proxy has collected the task. A command that succeeds ends the child. This costs one idle process, and an empty line in the log of a stopped job. The script then saw no false status.

`MPI_Abort` had been rejected before, since it kills a task's script. The first draft took the session's leader for the task, which is wrong below a program that starts its own session.

**In a container** with its own process ids, a task sees no proxy, and its children end with it. It still has the proxy's socket, `PMI_FD`. So if the first task has had a signal and ends with another status than 0,
it waits 2 s for the others' last words, and sends PMI's `abort` with that status. It skips `MPI_Finalize` then, which would close the socket. The cost is the one that was rejected above: a script around such a task
is killed, also if the signal went to the first task alone, which looks the same from inside. A false success is worse. A failure without a signal aborts nothing. The path through MPICH's own library was not run, since the tests' build has Open MPI.

**Test.** `tests/cli/jobs/test_tasks.py`: `the_mpirun_of_mpich_reports_a_stop_that_it_has_passed_on`. Its single task that closes its output early failed 5 of 5 times on 0.7.1.
For containers, `the_mpirun_of_mpich_reports_the_stop_of_a_contained_task` and `a_script_goes_on_after_a_contained_task_of_mpich_has_failed`.
