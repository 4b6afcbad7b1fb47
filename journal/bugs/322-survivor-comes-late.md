# Bug 322: a host that died as a run started could still end a script

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that tried to break the fix of bug 236.

**How it showed.** In 12 of 30 scripts with such a kill, all exited with 3.

**Cause.** When host 0's launcher gives up, another may take its closed port for the start, and wait a whole `--timeout` more.
The scripts' meeting waited for only one.

**Fix.** That of [bug 236](236-host-dies-while-it-waits.md): the meeting waits for three, and for any host whose run still answers. Then 30 of 30
scripts went on, and 30 of 30 with host 0 as the victim. The launcher's second wait remains, and costs that time.

**Test.** `tests/python/test_nest_lost_starts.py`: `test_a_host_that_gives_up_a_timeout_later_is_not_evicted_with_a_dead_one`.
