# Bug 271: host 0's successor dropped the `ascii` files of earlier `Simulate`s

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that tested what a modeller gets from 0.5.0.

**How it showed.** With a new `label` for each `Simulate`, it wrote only the last file, removed its run and exited with
0.

**Cause.** It dealt out the earlier events by the recorders' present settings, and skipped all from before the last
`Prepare`. A recorder that had been switched to `memory` also got its files' events.

**Fix.** Each `Run` keeps where its events were to go: the recorder's values, and the files of its `Prepare`. The
successor writes them in turn, also if it takes over after the last `Simulate`. It now prints the earlier `screen`
events too. A later test found that it did not repeat a `Simulate(0)`, which empties the files, so each `Prepare` is now kept as well.

**Test.** `tests/python/test_nest_lost_hosts.py`:
`test_a_new_first_host_writes_each_simulates_events_where_they_were_to_go`.
