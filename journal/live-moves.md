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

## The judge

A move by the quick rule, after 15 s, now follows only the clear differences. Machines whose cost is nearer to the middle one's than half of the slowest one's excess, and within 50% of it, get equal shares. Before that, one run gave seven equal machines 0.86 to 1.57.
The judge counts a live move's pause as its cost, and takes the time of sending from what is left of the run.

## What was measured

`bench/shares/faults.py` ran `areas.py 8 --scale 0.03 --learning` on eight machines with 210 MB of weights each. Other work loaded the 32 cores two to six times over, and that load changed the pace by more than any move. Each row is one run.

| Case | Program | Sending beside the run | An interval meanwhile: median, slowest 1% | The run stood for |
| --- | --- | ---: | --- | ---: |
| One machine without vector instructions, 100 MB/s, a load of 100 to 170 | Now | 19 s | 0.19 s, 6.3 s | 32 s |
| A machine comes back, 12.5 MB/s, a load of about 50 | 0.9.0 | | | 44 s |
| The same at a load of 90, but it begins with next to no neurons, and a live move brings the rest | A trial | 19 s | 0.08 s, 0.26 s | 38 s, and 18 s for the move |

In the first row the slow machine went down to a share of 0.13, and the digests of record and weights were those of an undisturbed run of 0.9.0. Its first build had taken 48 s, so the pause is presumably the build. The 6.3 s is the longest of about 60 intervals, presumably that of the copy.

**Not shown: that a run with one machine at half speed comes within a fifth of the ideal.** Under this load, stopping a rank for half of the time hardly slows it: in the two runs that noted it, it computed at most 1.2 times as long as the others. Three of four such runs moved nothing, and the fourth took neurons from other machines, with a pause of 13 s. The target needs real machines.

One of those runs made a recovery, with no move before it. Only the first machine's log was kept, which names no cause, and a repeat with all logs had none.
A tester later saw the same lines in four of six runs that were slowed by SIGSTOP. Each time the slowed machine's own log named the cause: its stopped processes had died of SIGHUP. That came when the shell that had started them ended, and never while it stayed. So the first recovery was probably of that kind too.

A throwaway build forced one of two machines to change its workers. Neither replayed, and the digests were right.

**The waiting newcomer lost,** or at least did not win. It spares the fetching, but a new generation starts new processes, which must build and replay, and the move then builds again. It is in `bench/lost_designs`.

## What a test of it found

No loss and no wrong result. A throwaway build moved to random shares about every 60 intervals, and forced changes of workers between. About 30 runs on three to five machines made about 700 moves, and each ended with the digests of record, samples and weights of an undisturbed process.
They had built-in and NESTML learning rules, normalization, schedules, recorders, branches, kept steps, wider sums, Open MPI, slow links, kills, lost disks, pauses, stops, evictions and spares. Some moves were made to last for 11,500 steps.
With shares of 0.88 to 1.14, the peak memory in a move was 366 to 424 MB, where the rule expects 368 MB for an equal share.

## What is left

[Cheap moves](cheap-moves.md) have since ended the first point for networks with blocks, and a change of workers is no longer a move of its own.

- **The pause is a save, a build, and a second save in the new layout.** A block's own rows could be copied from the old engine, and only the pool merged and the arrivals drawn. That would also carry the weights along, page by page, and so end the need for more memory.
- **Spares and returns still go through the disks.** To take a machine in alive, the ranks must outlive a change of generation, or leave their weights in memory that the launcher holds.
- **A network with few shards** is dealt anew at each move. A rank may then both gain and lose, and such a move replays.
- **A script's run** stores whole checkpoints, and moves through those.
- **The copy stops the run for one interval,** and a giver gathers all its weights for it, also those that stay.
- **A robbed machine can look healthy once it has little to do.** A return is then a trial, and each makes the next wait four times as long.
