# Bug 465: after a refused first `Simulate`, no host's script shows that it lives

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that tested the last fixes of 0.5.1. Release 0.5.0 has it too.

**How it shows.** A sweep on several hosts catches the `InputError` of a kernel's first `Simulate`. A host that then takes `--evict-after` longer than the others to reach the next one
is evicted, though it is healthy. If the first host takes `--timeout` longer, all exit with 3.

**Cause.** `Hosts._carrying_out` opens the next round only after a success, so after an exception nothing sends signs of life. `Kernel.close` meets the others only past step 0.

**Why it is open.** No fix was tried.

**Test.** `a_busy_host_is_waited_for_after_a_refused_trial` in `tests/python/test_nest_host_faults.py`, which is expected to fail.
