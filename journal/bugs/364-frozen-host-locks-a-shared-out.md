# Bug 364: a frozen host that was evicted ended a script with a shared `--out`

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by** a model that tested scripts on several hosts. Release 0.5.0 has it too.

**How it showed.** The others evicted the host and finished that `Simulate`. At the next they exited with 2: the run's folder "is in use".

**Cause.** The frozen host still held the folder's lock. The script resumed that run with a shorter list of hosts, which the lock takes for another command.

**Fix.** A script resumes only a run that its present hosts began, and otherwise branches into a new folder. That also covers a host that freezes as the run ends,
which the program never evicts. The lock stays as it is, since it keeps a host that may wake out of another command's files. So a plain `resume` with a shorter list is still refused there.

**Cost.** After an eviction, `--out` gets one more run.

**Test.** `tests/python/test_nest_frozen_hosts.py`.
