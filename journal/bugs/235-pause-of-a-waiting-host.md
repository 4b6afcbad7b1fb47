# Bug 235: a pause of a host that waited for a `Simulate` ended the script

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that tried to break the later fixes of scripts.

**How it showed.** After a pause of 15 s, all exited with 3, whatever `--timeout` was. No release had it.

**Cause.** The first host offered its order for only 10 s, and then gave its port to the run.

**Fix.** It calls the roll before an order (bug 236), and offers a run's order for `--timeout`. The others repeat their
receipt until it is confirmed, so that a lost one does not hold it up.

**Test.** `tests/python/test_nest_host_faults.py`: `test_a_pause_of_a_waiting_host_costs_only_time`.
