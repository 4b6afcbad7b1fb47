# Bug 344: a Ctrl-C could lose the program's last lines, and print a thread's traceback

**Found by.** A model that interrupted scripts at random times.

**How it showed.** "ValueError: I/O operation on closed file" in 8 of 20 scripts with many Ctrl-Cs. Their results were right.

**Cause.** A `KeyboardInterrupt` within `Thread.join` makes Python 3.11 take the thread for ended. So the next `join` returned at
once, and the pipe was closed under the thread that relays it.

**Fix.** The thread sets an event at its end. It also ends quietly if a second Ctrl-C closes the pipe.

**Test.** `tests/python/test_program.py`: `test_the_last_lines_are_shown_after_a_ctrl_c`.
