# Leads about the library

| Lead | What came of it |
| --- | --- |
| A `join` drops waiting deliveries | [Bug 22](bug-22-save-while-deliveries-wait.md) made the next `deliver` throw. A `deliver_waiting` after the join still dropped them in silence, and now throws too: `SortedStorage.DeliveringWhatWaitedOnlyAfterAJoinHidesNoLoss`. |
| `connect()` drops an undelivered interval | It is refused, with [bug 55](bug-55-stale-frame-after-a-cancel.md). If only some workers have delivered, the others have thrown, and the host may go on as before. |
| A new communicator on a used transport | [Bug 192](bug-192-new-communicator-on-a-used-transport.md) |
| `run_and_idle` without `on_done` | Mended with [bug 102](bug-102-nested-job-crashes.md) |
| Tiny weights in `InputSums` | [Bug 191](bug-191-digits-of-tiny-weights.md) |
| A wrapper that forgets `has_more_samples()` | Not changed. To `run()` it is a host with one portion. Asking until nothing comes would never end for hosts that give the interval's samples in every call. If the rest comes in a later interval, that is a `UsageError`. |
| `origin_in` of a branch that ended without a checkpoint gives its first step | Not changed. That is its last saved step, as the header says, and `Origin::step` shows it. |
| Samples of synapses with deadlines depend on the checkpoints | Not changed. The header asks for `deliver_waiting` before synapses are read, and the library cannot see a host read them. |
