# Bug 127: after an eviction, the next `Simulate` with a change waited for the dead host

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** It failed with status 3 after `--timeout`, and the warm-up was removed.

**Cause.** Each branch got the script's whole list of hosts.

**Fix.** Later runs get the hosts that are left, each with its number of processes. With `--evict-after`, a majority
also drops a host whose script is gone or silent when they meet (bug 125).

**Test.** `tests/python/test_nest_hosts.py`: `test_the_script_goes_on_without_an_evicted_host`, and the one after it.
