# Bug 601: a short pause puts the naming off beyond 2 s

**Found** by a model that had not written the code, and tested the faults behind the known bugs on 0.7.1. **It is open.**

**How it showed.** One of eight machines was paused. 0.9 s later, the waiting processes stood still for 0.7 s. They named the missing one after 2.5 s instead of 1.4 s.

**Cause.** After a pause of its own of over 0.4 s, all signs of life that a rank holds are old, so it begins its alarm of 0.8 s anew. It can take over the alarm of a peer that has watched meanwhile, but here none has.

**Test.** `a_short_pause_of_those_that_wait_does_not_put_the_naming_off` in `tests/cli/test_second_faults.py`.
