# Leads of the tests of 0.8.2

Models that tested 0.8.1 and its fixes saw or read these.

## Leads that were tried

| Lead | Outcome |
| --- | --- |
| `job.sh` calls `status` without a limit, and tells a branch by its own node. | Bugs 1020 and 1024 |
| A repeat of a host ends earlier than its record. | Bug 1030 |
| Nodes of a job lack the shared mount. | Bug 1031 |
| A full pipe that does not block; a position in `--restart`; `--audit=junk` | Bugs 1032, 1033 and 990 |
| Rows of bare units | Bugs 1012 and 1074 |
| A renamed recorder, or a split and named stimulus, in a branch | Bugs 1040 to 1042 |
| A damaged `unsent-changes-STEP` | Bug 1043 |
| After a SIGKILL, the advice to remove that file loses changes that `resume` would take in. | Not seen in 10 tries on one machine |
| A script's machine gets no second wait for its disk. | Bug 1044 |
| A run goes on from a trial's step without saying that steps were lost. | Bug 1175 |
| A stimulus gets another name and other values. | `branch` now asks (bug 1150). |
| `compare` tells runs with other section names apart. | It is meant to, and the manual now says so. |

## Leads without a test

### Clusters, disks and jobs

- A folder that has lost `run.json` and its spare "holds no run", although folders that are gathered in it have the file.
- On two disks, a machine that has lost its model and `run.json` makes the healthy one exit when it rejoins. So does a disk from a tried backup that comes while the others wait.
- The guard of bug 861 may miss the case in which the furthest mark is unreadable too. The rewrite of bug 963 may use an old duration in a script's run.
- If the disk of a backup's trial is moved into the run and has saved further, its options win. Nothing tells it from the run beside old disks.
- After a kill during a save, `branch` on three intact disks once asked for `--from-step`. A killed origin with `--evict-after` refuses a second branch once its gathered copies are removed.
- With bug 1031, parts of a checkpoint may lie only on the stray disks although the record is in the shared folder.
- A hung mount that holds the job's log, its working folder or a part of `PATH` may still hang `job.sh`.
- A job that is asked to stop before its first save is not requeued. It was seen with a hung mount on the first node.
- With eight entries on hosts of several disks, the sibling of an evicted entry took 3.5 times its weights, where 3.3 are stated. 0.8.1 takes too much there as well.
- A recovery's merging of the record can meet a quota, and then stops each `resume`. So does a run that 0.8.1 finished under a quota just below three checkpoints.
- After a quota has made a run go back, edge files are surveyed without a second check of their digest. No fault reached that.
- A timeout or EIO in locking `lock` gives status 1 in place of 3.
- Below the stated room, a branch can choose a whole checkpoint that does not fit, or store its newest anew after a lost disk.
- With two disks from a tried backup and a gathered original, a refusal once named the trial's spares as the missing machines. Under `mpirun`, bug 1175's notice may be missing.
- A part to which a save has given three files, as after an eviction, has no note of bug 1103. If it loses one and no disk has room, the run goes on after the notice.
- If every machine has only a gathered folder, `run --resume` begins a new run without a word. With a damaged `run.json` in gathered folders, a trial that ran last can set the options.
- A machine that loses 30 to 60% of its packets can keep a run at a crawl, and was not evicted within 50 s.
- With five times as many runnable threads as cores, a script on five machines with `--evict-after 3` loses a healthy machine in about one run of twenty, before and after bug 1160's fix. That failed `the_past_is_repeated_with_the_spikes_that_a_longer_tau_plus_needs` once. With 1.5 threads a core, none of 577 runs did.
- Four patches in `tests/simulation/planted` no longer apply: `copies-next-door`, `link-not-mended`, `mended-link-not-synced` and `restarted-launcher-votes`.
- Bug 1058 may remain if the second machine's origin has another path, or meets a read error. A new secret in the first start after an upgrade from 0.8.1 is not remembered.
- After a clock is set back, a rank without a core may count as paused. Under `mpirun`, arrays in a model file once took 205 MB a rank, where 169 were planned.
- If slurmctld is down during a fault, `job.sh` spends its ten attempts without a pause, and then requeues.
- Not tried: hubs under faults, NFS, `srun` with local folders, and two users on one machine.

### Scripts and models

- If 0.7.x renamed a script's population and an origin is gone, a branch with `gain=1` changed the weights without a refusal, in 2 of 90 drawn chains. No script shows it.
- If the origin's `--set` has renamed a stimulus, a branch's question may call it by the file's name. For an origin without `given.toml`, any part of a `gain` confirms the others.
- `add_edges` broadcasts a column of shape (N, 1) against one of shape (N,), which makes N × N connections. Two tests fail on Python 3.14 with NumPy 2.5.
- By reading, a branch never asks for a `--set` of `stream` or `draws`. A stimulus that the origin's `--set stimulus=[...]` removed comes back if the file only renames it.
- On one machine, some seconds of disk errors in the run's folder end a script with status 3.
- A comment below an edge file's header is prose if it has other words below the ids, and an unknown bare word below a number.
  So is one with more words than the header has columns, such as `# - - nS 0.1 ms`.
- A script's further machine looks for `run.json` one folder too high when it asks whether its disk is back. A call then waits longer.
- Once a `resume` has met a damaged `unsent-changes-STEP`, putting the intact one back does not help.
- After bug 1120's `RunStopped` on one machine, the printed `resume` may finish at the shortened log's end. A script's `setlocale` may hide the words by which `patient` knows a disk error.
- A message to standard error is dropped if that is a full pipe that does not block.
