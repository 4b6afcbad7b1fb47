# Bug 205: before the first `Simulate`, the other hosts did not wait for a living host 0

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that tried to break the fixes of scripts and files.

**How it showed.** They exited with 3 after `--timeout`.

**Cause.** The first host listened only from the first meeting on.

**Fix.** It does from the script's start (bug 204).

**Test.** `tests/python/test_nest_hosts.py`: `test_the_others_wait_for_a_first_host_that_lives_and_link_again`.
