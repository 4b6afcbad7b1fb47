# Bug 364: a frozen host that was evicted ends a script with a shared `--out` (open)

**Found by** a model that tested scripts on several hosts. Release 0.5.0 has it too.

**How it shows.** The others evict the host and finish that `Simulate`. At the next they exit with 2: the run's folder "is in use".

**Cause,** inferred and not traced. The frozen host still holds the folder's lock, and the next resume has a shorter list of hosts, so the lock takes it for another command.

**Fix.** None was tried.

**Test.** `tests/python/test_nest_frozen_hosts.py`, which is expected to fail.
