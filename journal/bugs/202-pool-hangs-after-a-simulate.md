# Bug 202: after a `Simulate`, a process pool often hung at its end

**Found by.** A model that tried to break the fixes of scripts and files.

**How it showed.** One pool in ten waited for good for a worker. No release had it.

**Cause.** The first fix of bug 132 left a handler of SIGTERM in place. Workers inherited it, and Python runs one only
between bytecodes, so a worker could miss the signal and wait for its pool's lock.

**Fix.** No handler outlasts a simulation. A small shell process removes the folder if its pipe from Python ends, which
also covers SIGKILL.

**Test.** `tests/python/test_nest_scripts.py`: `test_a_pools_workers_read_beside_the_script_and_end_by_sigterm_at_once`.
