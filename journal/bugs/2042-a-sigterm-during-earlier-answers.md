# Bug 2042: a SIGTERM during the earlier answers waits for the whole call

**Found** before any release, by a model that tested the feature and read the code for ways to break it.

**How it showed.** The script got SIGTERM within the call in which its earlier answers ran out. It started the program, and simulated that call to its end.

**Cause.** The signal was passed on to a program that did not exist yet.

**Fix.** The server remembers it, and does not start.

**Test.** `test_a_sigterm_during_the_earlier_answers_starts_no_simulation` in `tests/python/test_nest_going_on.py`.
