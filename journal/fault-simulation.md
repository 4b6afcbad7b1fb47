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

## Long runs

The first two runs of 100,000 seeds gave no wrong spike, but five seeds failed. Any change to the code shifts the seeds,
so each cause has a test of its own.

| Seed | What happened | Whose fault |
| --- | --- | --- |
| 54979 | A recovery removed no older checkpoint unless one of them was whole. | The system's. |
| 84480 | The resume of a run that had finished without a final checkpoint ignored its last one. It did not tidy it, and nor did it restore its second copy, which no seed had shown. | The system's. |
| 61457 | A process that was replaced before it had joined pushed its successor out and finished the run, so the successor's disk stayed empty. Then another disk was lost. | The system's first. But the judge also took that for a recovery of the empty disk. |
| 76643 | A replaced machine woke after the other had restarted with a damaged disk, which named a later epoch. | The system's: that disk now stops the sleeper. |
| 58508 | The same, but the other disk was put back to before the replacement, and the successor had exited. | The judge's. Nothing that takes part knows of the successor, and both disks are old, where the promise covers one. |

[Epochs and waiting](epochs-and-waiting.md) has the mends. They were tried on a variant in which at least a third of all faults
replace a living machine. That found 5 failures in its first 50,000 seeds, when 40,000 ordinary ones had found none.

Each round of mends was followed by 100,000 to 200,000 new seeds, about a million in all, and none gave a wrong spike.
Besides the cases in that file they found that a late message from a dead process blanked `waiting_for` for a moment.

The last failure to be mended was seed 6094871. Damage on all disks had removed every name of the newest epoch, so the
next start counted from an earlier one. Then one of two machines came back with a copy from before the damage. The other
took itself for replaced and stopped with status 3, and nothing was lost. [Epochs and the clock](epochs-and-the-clock.md)
has the mend.

With moves, evictions and the exchange beside computing, four runs of 100,000 new seeds had 2, 1, 0 and 0 failures, and no wrong
spike. [Signs of life](signs-of-life.md) has the two causes and their mends. The last run, at 342ea9c, struck 299,089 faults.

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

Later ones, with moves, evictions and the exchange beside computing among the seeds, and out of 1,500:

| Bug | Seeds that catch it | First seen as |
| --- | ---: | --- |
| A delivery during the exchange ends with what has come so far | 1,370 | Deliveries missing from the totals. |
| A move loads the parts of the old shares | 151 | A process loads a neuron that is not its own. |
| After an eviction the copies are not used | 42 | A resume before the saved step. |
| No knocks | 9 | A healthy rank named. |
| The roll call lets a replaced launcher stay | 0 | Four of the scripted runs in `sleepers/` fail. In the seeds a peer nearly always knows first. |

## Where the simulation itself was wrong

- It replaced the only machine of a run while that lived on. That makes two whole runs in one folder, which is for
  the launcher to prevent.
- It took a recovery in which a replaced machine took part for one that had mended the successor's disk. The old disk now
  counts as that machine's lost one: the saved step must still hold, unless another machine's disk is bad too.
- It did not accept a disk error in such a machine as a cause for the job to stop.
- Its reader of the record outlived a power loss of the disk that it was reading, and missed files that it had listed.
- It counted the two seconds for `waiting_for` from the start of the last computation instead of its end, and went on
  judging an outage after the job had ended.
- It took the step that a process reports on starting as one that the new epoch must have received.
- A task that became due twice during a pause ran twice.
