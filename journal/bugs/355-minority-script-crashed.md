# Bug 355: a script that was cut off as a run started crashed, and removed its run

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that tested scripts on several hosts, after the fix of [bug 236](236-host-dies-while-it-waits.md).

**How it showed.** With host 0 out of reach and no majority, it ended with a `KeyError` and status 1, and did not keep the last copy of the record. No release had the crash.

**Cause.** Its last order went to all members but the lowest, where the round of a regrouping has only the hosts from its leader on.

**Fix.** The order goes to the hosts above its own.

**Test.** `tests/python/test_nest_regrouping.py`: `test_a_minority_without_the_first_host_leaves_and_keeps_its_run`.
