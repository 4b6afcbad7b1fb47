# Bug 165: Ctrl-C did not stop runs that a thread had started

**Found by.** A model that tested the clients of 0.4.0 independently.

**How it showed.** A thread pool's runs went on to their end.

**Cause.** The program had a process group of its own, and got the signal only from the calling thread's exception,
which Python raises in the main thread alone.

**Fix.** Another thread's program stays in Python's group, where the terminal reaches it.

**Test.** `tests/python/test_commands.py`: `test_a_terminals_ctrl_c_stops_the_run_of_another_thread`.
