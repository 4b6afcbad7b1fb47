# A shorter replay after an eviction

## The problem

On eight real machines with 6.3 GB of weights each, an eviction cost 0.9.0 145 s beyond `--evict-after`, where 90 are wanted. The victim had about 7.5 GB. Samples of one survivor showed where they went:

| Seconds | What it did |
| ---: | --- |
| 10 | Built the network |
| 26 | Waited for the shards of the first twelve links |
| 47 | Replayed for about half of the time. The shards of the last links then waited behind the second copies. |
| 51 | Replayed |
| 11 | Caught up |

The three holders sent 7.3 to 9.0 GB. The disks had 3.8 times the weights, which was too little for [fresh links](two-levels-of-slices.md). An eviction would have dropped those anyway, since each lacks the lost part.

## What was changed

| Change | What it gains by itself |
| --- | --- |
| One fetch for all links, if that takes no more scratch room than two did | The wait in the third row: about 21 s there, by calculation. |
| **Shortcuts.** A fresh link that lacks parts still serves the neurons that it has. | A resume without one of eight disks took 20.5 and 20.6 CPU-seconds with them, and 30.3 and 32.1 without. That includes the build. The fresh cycle was a quarter of the sent one, set by hand. |
| Fresh links take whatever room is left | They stand in for the oldest slices. With room for half of them, the mean age halves, by calculation. |
| A stage is sent only the spikes of the slices that it brings forward | About half of the logged spikes, by calculation. |
| A fresh link's cost no longer lengthens the period of the saves | It had counted as the brief checkpoint's, which can leave 30 s unsaved. Found by reading, after the first run below. |

A replay with shortcuts goes through the sent chain as before, for its spikes, traces, targets' histories and factors. It only skips the synapses whose weights a fresh link has, and loads those at that link's step.
So each process decides alone what it can skip, an application may ignore shortcuts, and no format has changed. The partial links stay in the chain until they are replaced, so a second fault or a move gains from them too.
A recovery removes the oldest fresh links as far as its copies need the room. An evicting run leaves that room free, and sends up to four times less often once all slices fit beside it: 4.6 times the weights on eight machines.

| Design, worked through and not built | Why not |
| --- | --- |
| Two passes: own neurons from fresh links while the adopted ones are fetched | The first pass needs the lost sources' spikes and traces, which lie in the items that are being fetched. It would also gather all spikes twice. |
| Stages that end at the partial links | The adopted neurons have no items there, so their histories and factors would have to be carried across. |
| Fetching beside the first stages | [It has since been built.](fetching-beside-the-replay.md) Neighbouring links have one holder, and the first stages are short. It would gain 8 s, or 19 if the holders took turns link by link, and only until the holders' links bind. |
| Adopters fetch from the new second copy | The busiest link would carry 0.76 S in place of 0.95 S, but the replay would begin twice as late. |
| Adoption follows the copies | It needs a file for each holder in each link. The half that has lost the machine must still receive 2 S on three links. |

## What was measured

`bench/shares/faults.py` ran 0.9.0 and the new code side by side, once each, on eight machines of one thread. The load was 60 to 230 on 32 cores, so the times say little. Each pair had the same digests.

| | 0.9.0 | New |
| --- | ---: | ---: |
| S = 276 MB, 4.4 MB/s, default saving, disks of 4 S, after 14 minutes: seconds until it simulates | 246 | 173 |
| Unsaved at the fault, ms; seconds lost in all | 86; 262 | 550; 266 |
| Sent in all, and by the busiest, MB | 1,105; 357 | 1,045; 328 |
| S = 143 MB, 10 MB/s, 16 links and no fresh ones: seconds lost | 40 | 35 |
| Sent in all, and by the busiest, MB | 577; 183 | 493; 176 |

The first run of the new code lacked the last two changes. Runs of 64 machines did not end within 200 s under that load.

**The wanted 2.5 S are missed.** Of 575 MB that we took apart, the second copies were 284, the adopted shards 128, and the newest checkpoint 36. So slices alone are 2.86 S.
The rest is mostly what every replay must gather: all sources' spikes and traces. Beside S, that grows with the square of the machines. At 64 machines and the target's cycle it is still about 8 S by calculation, wherever the copies lie.

With those 2.86 S from three holders, the busiest sends 0.95 S. At 100 MB/s, 90 s then hold only up to about S = 7 GB.

## Bases

`--weights-every MS` and `base_period` now give the cycle of the slices, or of whole checkpoints for an application that has none. So the writer of bases, its task and its bookkeeping are gone, and a lost disk no longer replays from step 0.
A base of an earlier release serves until the first new save. The option could have set the fresh cycle instead, but a single disk has none.

A test with that option then met a foreign older checkpoint only in the clean-up: [bug 1910](bugs/1910-a-foreign-fallback-is-refused-late.md).

## What is left

- Nothing of this was timed on real machines, nor was the cost of saving.
- Two generations, for [the reasons that were known](two-levels-of-slices.md#two-levels). Partial fresh links take most of their gain in the same room.
- Survivors still read the weights of their sent links, and every turn passes all rows. Both could skip whole blocks.
- The second copies could be sent while the run catches up, but promise 6 would have to say so. That is [bug 614](bugs/614-a-lost-disk-costs-minutes.md) too. Bugs 615, 700 and 1385 are open as well.
