# Leads about the library

| Lead | What came of it |
| --- | --- |
| A `join` drops waiting deliveries | [Bug 22](bugs/22-save-while-deliveries-wait.md) made the next `deliver` throw. A `deliver_waiting` after the join still dropped them in silence, and now throws too: `SortedStorage.DeliveringWhatWaitedOnlyAfterAJoinHidesNoLoss`. |
| `connect()` drops an undelivered interval | It is refused, with [bug 55](bugs/55-stale-frame-after-a-cancel.md). If only some workers have delivered, the others have thrown, and the host may go on as before. |
| A new communicator on a used transport | [Bug 192](bugs/192-new-communicator-on-a-used-transport.md) |
| `run_and_idle` without `on_done` | Mended with [bug 102](bugs/102-nested-job-crashes.md) |
| Tiny weights in `InputSums` | [Bug 191](bugs/191-digits-of-tiny-weights.md) |
| A wrapper that forgets `has_more_samples()` | [Bug 253](bugs/253-wrapper-loses-samples.md) |
| `origin_in` of a branch that ended without a checkpoint gives its first step | [Bug 255](bugs/255-branch-begins-before-its-origins-end.md) |
| Samples of synapses with deadlines depend on the checkpoints | [Bug 254](bugs/254-samples-of-synapses-depend-on-checkpoints.md) |
| MPICH's `mpirun` sometimes exits with 0 after a signal to it | That of MPICH 4.0.2 does, although every rank saves and exits with 3: 12 of 75 stops over TCP, and 27 of 120 for a plain C program, with or without MPI. Once it has passed on a signal, its proxy gives 0 for the ranks that it reaps last. Those of 4.1.2 and 5.0.2 gave 3 in 150 of 150 each, and so did 4.0.2 when a rank was signalled (25 of 25). In the C program, closing `PMI_FD` first did not help (6 of 60). `MPI_Abort` did (0 of 60), but needs MPI, and would end the job while a rank's script may still copy its files. So nothing was changed. |

## Not yet tried

- MPICH's `mpirun` may outstay a timeout while a rank is paused.
