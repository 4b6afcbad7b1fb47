# Bug 277: the other hosts waited out the timeout for a script that had failed

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that tried to break the fixes of scripts, as a lead.

**How it showed.** It did so if the script failed before host 0 listened, or before a `ResetKernel`.

**Cause.** A failing script said so only once, and the first host forgot it with the end of that meeting.

**Fix.** It tries for up to 10 s, and the first host remembers. A host 0 that starts later than that still waits as for
one that has not started.

**Test.** `tests/python/test_nest_lost_hosts.py`: the two tests that end in `is_not_waited_for`.
