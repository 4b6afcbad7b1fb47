# Bug 204: one reset connection ended a script on several hosts

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that tried to break the fixes of scripts and files.

**How it showed.** All exited with 3 at the next `Simulate`. No release had it.

**Cause.** The scripts' links of bug 125 were made once, and an ended one counted as a death.

**Fix.** The first host listens whenever no run has its port. The others repeat their request on a new link, and say
twice a second that they live. Only silence counts: for `--evict-after`, or else for `--timeout`. So the death of the
first host is now noticed only after the timeout.

**Test.** `tests/python/test_nest_hosts.py`: `test_the_others_wait_for_a_first_host_that_lives_and_link_again`.
