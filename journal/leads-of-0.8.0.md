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

## Clusters and jobs

- `--accept-lost-steps` holds for all later recoveries of that command too.
- Old copied folders inside a run's folder count as present disks. An evicted machine that has lost `machine-N.json` escapes the guard of bug 520. `evicted` stays there if an eviction is taken back.
- A restarted agreement process may forget when it was cut off. Bug 667 may still show if the second disk's machine is renamed. The printed shorter list drops `--shares equal`.
- If every rank of a job hangs, it waits until its time limit. A cut between two nodes that both reach rank 0 is not named while MPI starts.

## Disks

- On one disk, the slices that 0.7.1 wrote keep their copies in the same folder.
- `resume` of a `cp -al` copy of a live script's run may end the live log.
- `weights` and `branch` take gathered files in for a missing part, but not for a damaged one.
- `--output` does not sync its folder. `--output /dev/stdout` may empty a file that the shell appends to.
- With about half of the stated room, the second `resume` after a new list stopped on a full disk, where 0.7.1 may pass.
- Not tried: read errors in a live script's recovery or under MPI, and faults among hubs.

## Scripts and models

- `from_nest` takes a learning synapse whose delay was lengthened after `Connect`, and differed from NEST by 15 mV.
- `spikemux.run(compression=False)` and `checkpoint_every=False` mean the default.
- A script's own `uuid.py` broke a spawned pool. A recorder's connections from generators are listed in another order than NEST's.
- An edge file loads with units in a comment below its header, and with the columns `weight.1`, `syn_type` or `receptor_id`.
- `--set stimulus=[...]` that drops a section shifts the positions by which a later `--set` picks one.
- `run --resume` of an accepted run whose model is refused today fails on a machine with an empty disk. `resume` works.
- The readers now always read a model's synapse types. An old run whose types are refused today may so no longer open.

## Tests that became looser

- `tests/simulation/cluster.cpp` accepts `BrokenFile` from `take_in`, and a stop for a read error after files were lost on all disks.
- `evicting_across_a_cut` and `rival_majorities` have their earlier, harder cases back. The cases that stood in their place, with three evictions, are gone.
- No test shows any longer that a safe run of 0.5.1 converts unasked on several machines.
- The four simulation tests of single seeds may no longer reach the cases that they are named for.
