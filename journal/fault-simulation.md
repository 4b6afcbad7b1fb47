# The fault simulation, and what it found

Tests with real processes wait in real time, and cannot repeat a failure. The simulation
(`tests/simulation`) runs the production protocol and checkpoint code through about 300 faults a second on each core.

## Choices

- **Fibers on one thread**, rather than threads that pass a baton. A killed process must run no destructor, and a
  fiber's stack can simply be dropped. The price is that its heap leaks, so seeds run in forked batches, which also
  turns a crash or an endless loop into an ordinary finding. The C++ runtime's record of exceptions in flight is
  swapped with each fiber.
- **Faults strike at the n-th event of a kind** (a send, a sync, a rename, a reported save), rather than only at a
  random time. Most of the virtual time is waiting, where little can go wrong.
- **Each seed uses only a few kinds of fault**, so that one kind also strikes several times in a row.
- **A run that stops without need is a failure too.** Most findings came from that rule and from the one on
  `waiting_for`, not from comparing records.

## 100,000 seeds

Seeds 1 to 100,000 at commit 388071e: 323,862 faults, 9,184 standstills judged and 76 hours of virtual time, in 91 s
on 12 cores. No seed gave a wrong spike. **Two failed**, 58508 and 76643, and they are not fixed.

In both, one of two machines is replaced while its old processes are only paused. When the run goes back too far,
the replacement's processes have exited, so the one intact disk takes no part, and both disks that do are bad:

| Seed | The replacement | First disk | Second disk |
| --- | --- | --- | --- |
| 58508 | Saved step 6, then timed out while the other machine had no power. | The woken old machine's, from before any save. | Put back to a copy from before that save. |
| 76643 | Saved step 32 and exited with status 0. | The woken old machine's, from before the replacement. | Damaged in both copies that it held of the first machine's state. The run says so, and recomputes from step 27. |

The other machine's processes are new and know nothing of the replacement, so they admit the sleepers. That is two
bad disks, one more than the promise covers, and the record is still right. In 76643 the damaged disk names an epoch
that the sleepers never joined, so they could be made to stop instead. That is not built: it would also stop healthy
survivors whenever a machine returns with a disk from a later epoch than the others know.

In another range of seeds a restarted process joined with such a sleeper before it met the successor. The successor
then took it for a sleeper in turn, and both exited with status 3. Nothing saved is lost, but the stop was needless.
Ending a machine's processes before replacing it avoids all three. The checker still counts them as failures, so a
change that shifts the seeds has a small chance of bringing one into the 3,000 that CI runs.

A second run of the 100,000, at commit 2279a79 and with a stricter check of disk use, gave no wrong spike either. The
seeds had shifted, and three others failed. They are not fixed:

| Seed | What happens |
| --- | --- |
| 61457 | A finished run is resumed with one machine exchanged, and a second is replaced before that recovery ends. Both copies of one state are then gone. The run says so and recomputes from the start. The checker counts one lost disk where there are two. |
| 54979, 84480 | Processes crash during a resume on another layout. The finished run then keeps three checkpoints and not two, since two epochs saved the same step. |

## What it found, all since fixed

| Finding | Seen as |
| --- | --- |
| A process killed between making a parent of the run's folder and syncing it left that unsynced for good, since its successor found it there. | The whole run gone after a later power loss: 13 of the first 10,000 seeds. |
| A late or repeated status renewed accusations. | Healthy ranks named in `waiting_for` for seconds after a cut had healed. |
| A replaced process that woke could spread its own failure, or its "finished". | The successor's run ended with status 3. |
| A process that was not its neighbour kept addressing the replaced process. | A timeout on a healthy rank. |
| Restarted processes preferred whichever of two claimants to a rank they met first. | The successor dismissed. |
| In a run of 37 ranks, the search behind dead relays stopped early. | Only 10 of 13 dead ranks named. It is now complete up to 64 ranks. |

It also showed that a recovery removed no older checkpoints, so a run that crashed right after each save kept one
more each time. A recovery now finishes that clean-up.

## Planted bugs

`tests/simulation/plant_bugs.sh`, at the same commit. The 3,000 seeds all pass without a planted bug.

| Bug | Seeds that catch it | First seen as |
| --- | ---: | --- |
| A file is not synced | 2,965 | The finished record does not survive a power loss. |
| A checkpoint's folder is not synced | 256 | A resume before the saved step. |
| Saved before all have acknowledged | 55 | A resume before the saved step. |
| Done before all have acknowledged | 2,849 | `done_step` ahead of a process. |
| No epoch check on frames | 8 | Wrong spikes in the record. |

## Where the simulation itself was wrong

- It replaced the only machine of a run while that lived on. That makes two whole runs in one folder, which is for
  the launcher to prevent.
- It replaced living processes that had never joined. Nothing then shows which of two is the newer, and either may
  win. The job may therefore stop while such a process lives; all other checks apply. In a trial of 25,000 seeds with it, and with needless stops allowed, no spike was wrong, and
  three seeds went back too far in the way described above.
- It counted the two seconds for `waiting_for` from the start of the last computation instead of its end, and went on
  judging an outage after the job had ended.
- It took the step that a process reports on starting as one that the new epoch must have received.
- A task that became due twice during a pause ran twice.
