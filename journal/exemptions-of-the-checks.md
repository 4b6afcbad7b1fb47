# What the fault checks excuse, and why

The checks of 0.4.0 let through more than the promises allow. `test_checker.py` has a doctored history for each rule that changed.

## Removed

| Blind spot | Now |
| --- | --- |
| `resumes_at_saved` let a recovering machine run below a saved step | Gone with [bug 143](bug-143-status-gives-wrong-states.md). |
| Three checkpoints passed, and any older one as the second | Exactly two, of different steps, and the second no older than the last that was due. Brief ones may have an anchor. |
| Saves of the last second were not counted | A report's `first_step` and each "going on from step" are held against all that was reported before. The recorder notes when it last saw the pipe empty, so the line's check needs no clock limit, and runs in CI. |
| `done_stays_behind` allowed one interval too many | A step is done only after every process has begun its checkpoint. |
| In the simulation, any status 3 passed once a run was ending | It must name the disk's error, or be a timeout after a fault that long, or name only ranks that have left, after a fault that can hide their end. The planted `silent-disk-error` fails 111 of 3,000 seeds, all by timeouts that the old rule excused. |
| CI could not see a missing sync in the program | `tests/cli/test_syncs.py` logs its writes, renames and syncs, and finds what a power loss would take at each mark and at the end. It also leaves eight kinds of sync out of the log, and must then object. |
| Waits were judged only for a lone fault | In the simulation, half of the pauses, deaths and cuts that are judged get a further pause or death, up to 1.5 s later. |

## Kept

| Exemption | Reason |
| --- | --- |
| A `status` that shows `running` is held only against saves of over 1 s before | A rank reads its state and then publishes it, and may lose its core between the two. The recovery's own line is judged without that second. |
| On separate machines, saves of the last 50 ms are not counted | The beacons align the clocks no better. On one machine there is no margin. |
| Under MPI, and on an evicted machine, "going on from step" is held against the saves before its command | MPI passes lines on late, but each of its recoveries is a command. An evicted rank may write its line after the others have saved more. |
| A run's last step may be done before its checkpoint is begun | The closing round comes first. Promise 3 asks only that all have received it. |
| The scenarios judge whom a wait names only for a lone fault, and only with `--long` | With real processes, a second fault's edges are not known exactly, and 2 s of wall time do not hold on a loaded machine (bug 147). The simulation has neither problem. |
| In the simulation, any timeout passes after faults that together last as long as the timeout | A process that times out takes the others with it, whomever they wait for. |
| The simulation allows a third checkpoint after a machine was replaced or evicted, and does not count them after a loss of files until the next save | A sleeper can write a folder after the clean-up, and a damaged checkpoint stays beside an older one that is whole. |
| `test_syncs.py` runs on one machine, without faults | The order of syncs in recoveries and between disks is the library's, which the simulation runs on disks that lose power. |
| Tests that need NEST are skipped without it | The scripts of `tests/data/pynest` have NEST's output stored beside them, and are compared with that. |
