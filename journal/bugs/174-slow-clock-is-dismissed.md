# Bug 174: a replacement with a slow clock was dismissed at every try

**Found** by a model that tested the running cluster of 0.4.0.

**How it showed.** With an empty disk, a clock that was behind and a start of over 2 s, it exited with "taken over".

**Cause.** A launcher that got its terms late took itself for one that had slept through its replacement, and did not raise its number.

**Fix.** It asks its clock whether it has slept (bug 54). One that was only cut off is kept out by being called back (bug 154).

**Test.** `tests/cli/machines/test_slow_starts.py`: `a_replacement_with_a_slow_clock_and_a_slow_start_rejoins`.
