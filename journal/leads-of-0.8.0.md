# Leads of the tests of 0.8.0

Models that tested 0.7.1 and its fixes saw or read these. None was shown to repeat as a broken promise.

## Earlier leads that were tried

| Lead | Outcome |
| --- | --- |
| An older backup is copied over a finished folder. | Bugs 643 and 649 |
| A rename succeeds and reports failure. | Bug 650 |
| A woken rank of `mpirun` puts old options back. | Bug 648 |
| A slice and its copy lie in one folder. | Bug 647 |
| A `nan` in a weight matrix stays. | Bug 653 |
| Tiny learned weights with `mu = 0` are 1e-15 off. | Bug 659 gives errors of that size. 306 such models equalled the reference. |
| `Run.weights` of a kept run differs from the script's reading. | No bug: it includes the spikes of the last `min_delay`. |
| Faults while `--shares auto` moves neurons, and single paused threads | The records were right in 2 and 8 tries. |
| With 65% packet loss, machines wait past `--timeout`. | Not seen in 2 runs. But `status` often named healthy ranks. |
| Counters wrap. | One process ran to step 2^31 − 1 and equalled the reference. Message numbers were only read. |
| Open MPI's start crashes. | Seen in 1 of 132 starts under Slurm's PMIx, inside `MPI_Init_thread`. |
| `--accept-lost-steps` holds for later recoveries. Old gathered folders count as disks. A lost `machine-N.json` escapes the guard. The printed list drops `--shares equal`. | All were real, and were mended with [the new secret](replaced-machines.md). |
| A cut between two nodes is not named while MPI starts. | Bug 709 |
| Slices of 0.7.1 keep their copies in one folder. | Bug 647 |
| `resume` of a `cp -al` copy ends a live log. | Bug 693 |
| Gathered files do not stand in for a damaged part. `--output` empties an open file. | Bugs 691 and 692 |
| `from_nest` and a lengthened delay; `False` as an option; a script's `uuid.py`; the order of a recorder's connections | Bugs 694 to 697 |
| Units below an edge file's header; `syn_type`; positions after `--set stimulus=[...]` | Bugs 801, 802 and 804 |
| Some tests became looser. | [A second reader](second-check-of-changed-tests.md) restored or judged each. |

## Clusters and jobs

- If every rank of a job hangs, it waits until its time limit. One node with too little memory ends a job that has spares.
- A disk that stalls through another machine's eviction is evicted after `--timeout`, and not `--progress-timeout`. A rank that is killed while its disk stalls gets its machine evicted.
- Under MPI, a link below 260 kbit/s has its ends named. `mpiexec.mpich` exited with 0 after 5 of 49 signals in its first 0.1 s.
- Folders that are gathered on a new machine are taken in only after the terms, so `resume` can be refused.
- After an eviction, a rack of half the list may hold all copies. A damaged third copy may not be restored.
- The library's `run()` takes a copied folder of the same epoch for the old disk, and demands no new secret over MPI. It takes an earlier secret again, and knows none in folders of 0.7.1 or after a damaged mark.
- A job whose folder cannot be made on a full disk is not retried. A SIGUSR1 before its tasks begin gets their nodes blamed. An MPI whose collectives use unusual links can hang without naming a node.

## Disks

- With about half of the stated room, the second `resume` after a new list stopped on a full disk, where 0.7.1 may pass.
- Learning sources that lie 4,096 ids apart may all fall into one slice.
- A disk of 0.7.1 with five spoilt files is still refused as holding no run. Converting a folder of 0.5.0 can briefly fill a quota.
- Not tried: real quotas, read errors under MPI, and faults among hubs.

## Scripts, models and old runs

- Rows of units such as `# units: - - [nA] [s]` or `# id id nA seconds` are still skipped as comments.
- `branch --model` with a new gain undoes an old script's weights, since the file shows them as a gain. `--audit=junk` says only "stoll".
- Read errors that last over 10 s on another machine than the first end a script.
- A `stream` up to the number of sections is still ignored beside `draws`. A population's stream of 3 becomes an old position once there are three populations.
- A right branch that 0.7.0 made of a script's run is refused until it is accepted, if its origin is gone. Machines that see different origins can reach different verdicts.
- `run --resume` of an accepted run whose model is refused today fails on a machine with an empty disk. `resume` works.
- The readers always read a model's synapse types. An old run whose types are refused today may so no longer open.
- An old run with `sum_keys` is not checked for a sum that had overflowed.
