# Fresh slices, and links that are sent apart

## The problem

[One cycle](slices-on-a-slow-network.md) served two faults. It was short enough for a recovery in 120 s, and each slice of it crossed the network: saving took 17% on eight real machines.
A killed rank cost as much replay as a lost disk. And [on 64 machines](where-the-time-goes.md), a few paths of 14 MB/s made all cores idle for 20 to 40 s in every save, since a checkpoint waited for its link.

## Two levels

A save may also store a *fresh link*: the oldest slices, on the own disk alone, as few as keep a recovery within 60 s. The checkpoint names them in an even field, and they lie among the bases, where 0.8.2 passes them over.
Each holds the spikes since the last sent link. So both kinds merge into one chain by their steps, and the replay needed no new path. If a fresh link lacks a part, or any damage has been met, the sent chain is replayed as before.

While fresh links are kept, only a lost disk replays the sent chain, and it does that while it is being filled. So slices are sent so rarely that their replay takes as long as the filling, up to four times the usual.
With `--evict-after` no disk is filled, so the cycle stays as it was unless the user gives `--recover-within`.

| Design | Verdict |
| --- | --- |
| The fresh slices replace the owner's file of the sent ones: two generations | Worked through, and not built. When a disk is lost, the ranks whose copies it held have only fresh slices, and its own rank only old ones. So each rank needs its own stages, the owner must keep each link's spikes and traces without its weights, and mending, spreading, the final check and the offline readers must judge covers in place of files. An eviction also reads the survivors' sent links where they lie. |
| Fresh links beside the sent ones, in spare room only | **Chosen.** Nothing is lost with them. They need about 3.9 times the weights in all, and are dropped when the room shrinks. So the room that a user *must* allow has not grown, but a tight disk gains nothing. |
| Fresh links between the saves | A checkpoint can use only those up to its step, so a third more would have to be kept. |
| Fresh links on a single disk | It sends nothing, so they would only add writes. |

A stage can now have no steps, if a save stores a link of each kind. The engine then skipped the traces, which a later stage needs; we saw that by reading.
The fault simulation found that the replay took the fresh links from the checkpoint's file in place of those that the search had found, in 13 of 1,500 seeds.

## Links that are sent apart

If a link would take 3 s or more to copy, the checkpoint of its step does not build on it. The committer sends it in rounds of 250 ms whenever it has no checkpoint to store, and the first save after its arrival takes it into the chain.
Until then the run keeps two logs of spikes, and begins no other link. A run that ends gives it up.

- Rounds spare a further channel and task, and give each checkpoint the whole path.
- After each round, all take the window that passes the slowest path in 16 ms, from 256 kB to 1 MB. At 14 MB/s, 1 MB had put 70 ms before each spike frame.
- An unsaved checkpoint can now build on a link of an earlier step that no saved one has. A recovery that sleeps may remove that link, so its successor stores such a checkpoint whole, as it does for any unsaved anchor.
- Such a link counts one save later, so the replay is longer by one period than the plan says.
- `cost_s` missed what the rounds take from the simulation. That, the window and the 3 s have [since changed](cheap-saving.md).

## Results

`bench/checkpoint/killed_rank.py` ran ten areas at a scale of 0.04 on three launchers of one thread, with 0.92 GB of weights each and links of 12.5 MB/s. That is the target's load and network for one core.
Both ran at the same time, once, on a machine with a load of 60 to 180 on 32 cores. The links were not yet sent apart. The new run had an undisturbed one's digests.

| | 0.8.2 | Two levels |
| --- | --- | --- |
| A killed rank, at three ages | 53, 68, 60 s | 42, 32, 39 s |
| Sent by a machine, MB/s | 5.6, 5.2, 5.8 | 2.8, 4.0, 3.7 |
| Most on a disk, in times the weights | 3.1 | 3.8 |
| Saving, by the run's estimate | 24% | 19% |

**The 5% were not shown.** The load makes those estimates noisy, and spikes queue behind the copies of all three machines in one interface. Nothing was timed on real machines, nor with one slow path among fast ones.

## What is left

- The brief checkpoint still crosses the slowest path in every save, and the simulation waits once 30 s are unsaved. At 14 MB/s its 210 MB take 15 s, and leave the links little. Most of it is pending input, at 9 bytes a sum. It has since [shrunk to 17 MB](brief-input.md).
- A stop could store all slices afresh, so that a move of shards needs no replay.
- [Shortcuts](shortcuts.md) have since brought fresh links to evictions and tight disks.
