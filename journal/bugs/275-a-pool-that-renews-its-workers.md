# Bug 275: beside a pool with `maxtasksperchild`, a `Simulate` or `spikemux.run` hung for good

**Found by.** A model that tested what a modeller gets from 0.5.0.

**How it showed.** A loop of trials that handed its events to such a pool hung within 14 trials.

**Cause.** The pool's thread forked a worker while a process was being started. The worker kept the writing ends of
that process's pipes, so they never ended. Such a worker also got the call's handlers of SIGTERM and SIGINT, as in bug
202. And one that held a reader's pipe kept the reader from being dropped.

**Fix.** A fork waits for a lock that is held while a process is started or a handler is changed, and the child gets
the earlier handlers back. A reader that is dropped kills its program.

**Test.** `tests/python/test_forks.py`.
