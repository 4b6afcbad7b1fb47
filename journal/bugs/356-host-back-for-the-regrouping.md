# Bug 356: a host that came back just after a failed start ended all scripts

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that tested scripts on several hosts, after the fix of [bug 236](236-host-dies-while-it-waits.md).

**How it showed.** After an outage a little longer than `--timeout`, all hosts met again and exited with 3.

**Cause.** The scripts retried only if they had evicted a host.

**Fix.** They also retry after the first failed start in a row, so a run that can never start is tried twice. A run that was stopped on request is not retried.
By reading, a run that a signal ends as `failed` before it simulates is retried, if the signal reached no script; and a second such outage at the retry still ends the scripts.

A lasting cut between two hosts that all others reach also ends the scripts with 3. So it does a run, since a machine that a majority reaches is never evicted.

**Test.** `tests/python/test_nest_regrouping.py`: `test_hosts_that_all_come_retry_once`.
