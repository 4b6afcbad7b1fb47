# Moving shards beside the run

## The problem

A move was a stop, a build and a recovery: every machine read and checked its links, fetched the moved shards' part of them, and replayed all its weights. So it cost as much as a fault, and was rarely worth it.
On 64 machines [two robbed ones](where-the-time-goes.md) set the pace, and [kept all their shards](bugs/1890-no-machine-takes-a-slow-ones-neurons.md).

At the target's size a machine has 9 GB of weights, and a slow one must give up 5 to 7 GB. At 100 MB/s that alone takes a minute. The replay takes up to another, and the build 12 to 28 s.

## The options

| Option | Verdict |
| --- | --- |
| The stop stores all slices as a fresh link | It needs no memory, and outlasts the processes. But all weights go to the disk and back, it needs their room, and the minute on the network stays in the pause. |
| The live state goes from memory to memory at the stop | No replay and no disk, but again that minute. |
| **It goes ahead, and the taker replays what was learned since** | Chosen. The pause has neither the network nor a long replay. |
| The same, with the run's own log of spikes | No link could be stored meanwhile, so a fault would cost more. A second log takes 2 bytes a spike. |
| Ranks whose shards do not change keep their engines | Not built for a change of shares. The exchange holds the placement, nearly every rank takes a block, and all build side by side, so the pause would be as long. |
| A second engine for the adopted blocks, built beside the run | Not built. The giver must build anyway, since its pool mixes all its blocks, and each spike would be looked up twice. |

## The design

`LiveMove` is a part of the library, so [the fault simulation](../tests/simulation/README.md) runs it.

1. At one step, each giver copies the whole items of the neurons that leave, and every rank the items without weights of those that stay. All begin a log of their spikes.
2. A task sends the copies straight to their takers, with at most 1 MB under way. A veto in the ballot lasts until all have arrived.
3. The run stops and saves, as before. Each rank copies the weights that stay, and builds for its new shards.
4. The recovery stores that checkpoint in the new layout, as before. In place of the links' replay, the engine takes the weights from memory, and replays only the synapses onto arrivals, from the step of their copy. No link is read or checked.

A move writes and removes nothing of its own. The next epoch uses it only if all ranks have it, for the very step and placement that the recovery has chosen. Anything else is the usual recovery. Loading a brief item checks the weights against a checksum, too.

- **Memory.** In step 3 a rank has its engine and its weights again: 1.4 times the plan's peak for the target. So a move is live only if that fits into 90% of each machine's memory, and otherwise it replays as before.
- **A change of workers** on one of several machines is a move in which nothing leaves. Only that rank builds, and none replays.
