# Cheap moves

## The problem

[A live move](live-moves.md) of `areas.py 48 --learning` on 64 machines stood for 33 to 41 s. With the same load for each core on 16 machines, two of which were stopped for 3 ms in every 5, its parts were:

| Part | Seconds |
| --- | ---: |
| The givers copy their weights, and all wait | 8.2 |
| Each giver sends 3.4 GB, while the run keeps its slow pace | 76 |
| The save, and all ranks copy the weights that stay | 9 |
| The build, and the scattering of all weights | 10 |
| The replay | 6.1 |

So a taker that gained 8% drew all its synapses again, and gathered and scattered all its weights. But the sending cost more than the pause, since the run lost 44% of its pace for as long.

## The options

| Option | Verdict |
| --- | --- |
| **The next engine copies the rows of the blocks that stay** | Chosen. The weights lie in those rows, so they come along. |
| It takes over their pages, without a copy | Not built. A type's slots have no gaps, and the pool mixes all blocks. The copy of the blocks' own rows is about 2 core-s. |
| **The takers replay their arrivals from step 0** | Chosen where it is cheaper, which is for a run's first minutes. Nothing is copied or sent, and the new shares hold at once. |
| The holders of a giver's copies send | Not built. It would serve a run of any age, but the chain goes on changing meanwhile. |
| **A giver gathers only what leaves** | Chosen, but it gains little for a large move: the pool is still read in every pass. |
| It copies some slices at a time, and the takers replay in stages | Not built. It would bound the stall and the memory. But each stage costs about as much as a save with fresh slices, which took 0.5 to 0.8 s, so eight would hold the run for as long as one copy. |
| **The sending keeps below the link's speed** | Chosen, with the recovery's `SendingPace`. |
| **A move's stop stores no owed slices** | Chosen. A command's last save may wait for 12 slices to cross the network, and one took 17 s. After a move, the run can send them while it simulates. Only a test shows this gain. |

## The design

**Rows.** `Engine::leave_rows()` hands its network to the next engine, and `BlockCarrier` copies from that. A block that stays keeps its division into own and pooled feeds. So no synapse changes between a block's rows and the pool,
and the pool's rows need only a filter and new targets. A record's format may change with the workers and the feeds. Each part's former pages go back to the system once it is copied, and the pool is copied before any arrival is written into it.
This also serves static networks, and a change of workers. It needs blocks, and a model that no script changes. Other networks build and carry their weights as before.

**From step 0.** `SpikesSinceStart` is a second log, which lasts through moves, and which a rank drops if the run goes back. An arrival is drawn with its first weights, so the replay needs nothing else.
The ranks take this way if the slowest replay should take at most half of the slowest sending. Each drops its log once no move could meet that. A model with normalization always sends, since the factors of past rounds are not kept.

**Memory.** With rows, a rank holds only the weights that it sends or receives a second time, and none if it replays from step 0.

## What was measured

All times are from a busy virtual machine of 32 Intel cores, unless a row says otherwise.

**One rank of the 64,** by `bench_build areas48.toml 64 8 5 1.08 0.4`. It has 48 blocks and 1.03 billion synapses. These are core-seconds of single runs, with the kernel's.

| | Before | Now |
| --- | ---: | ---: |
| A taker of 3 blocks gathers its weights | 8 to 9 | 0 |
| It builds | 35 and more | 6.6; 8.5 and 10.8 on two AMD machines, with the buckets that lost below |
| It scatters weights | 10 | 1.9, or 0 from step 0 |
| It replays 1 s of model time for its arrivals | Not measured | 2.2 |
| A giver gathers the 60% that leave | 8 to 9 | 7, with the faster gathering that came later; 9 without |
| It builds | About 14, by its share | 3 |
| The taker's peak memory in the build, GB | Not measured | 9.9, where the new rows take 9.7 |

**Whole moves.** Four machines of one core ran `areas.py 12 --scale 0.03125 --learning` by blocks, with links of 100 MB/s. A throwaway build moved a third of one machine's neurons to the others after 450 ms.
"Before" is that build with the rows, the giver's filter and the replay from step 0 switched off. These are seconds, of three seeds in turns. Each seed's digests were equal, and the last one's were compared with 0.11.0's too.

| | Before | With rows | From step 0 |
| --- | --- | --- | --- |
| The giver's copy | 0.40, 0.40, 0.46 | 0.32, 0.39, 0.30 | 0 |
| Beside the run, with that copy | 3.5, 3.4, 3.5 | 3.3, 3.4, 3.3 | 0 |
| A taker sets its weights aside | 0.48, 0.51, 0.51 | 0.01 | 0.01 |
| It builds | 3.6, 3.7, 4.1 | 0.8, 0.7, 0.7 | 0.7, 0.9, 0.7 |
| It scatters and replays | 1.2, 1.0, 1.1 | 0.4, 0.5, 0.4 | 0.3, 0.5, 0.3 |
| **The whole pause** | **6.2, 5.9, 6.7** | **2.0, 1.7, 1.6** | **1.7, 1.9, 1.6** |

The rest of the pause is the two saves and the load, with 0.5 to 0.9 s.

**The pace,** in one run each with two moves:

| Link | Sending a move, s | The median interval meanwhile, ms |
| --- | --- | --- |
| 25 MB/s | 14.0 before, 15.5 now | 40 before, 17 now |
| 100 MB/s | 2.9 before, 3.5 now | 14 before, 15 now |

So it loses a little on a fast link with a short round trip. Whether its larger window lifts the real machines' 45 MB/s is not shown.

**Stress.** Another throwaway build moved to random shares every 40 to 300 intervals, on four machines, and replayed from step 0 in many of those moves. Its 35 runs made about 370 moves, and each ended with the digests of record and weights of an undisturbed 0.11.0.
They had pair, triplet, nearest-neighbour and dopamine rules, schedules, normalization, short-term plasticity and static synapses, and most had ranks killed. The engine's tests force pools, other workers and other record formats.
No lasting test covers the ranks' choice of the replay from step 0, since only a large network makes it.

## The plain build

A rank of the 64 took 34 core-s. Writing the records was 11 of them, and the pool's atomic counters 8.

| Change | Core-s |
| --- | --- |
| A record's first and last line are asked for into the second-level cache, 64 writes ahead, and also at a batch's start | The writing fell from 10 or 11 to 4.5. With the first-level cache it took 7.3. |
| A target's learning synapses are counted by runs | About 1 less |
| Both, in turns | 36.9, 36.2 and 31.5 before; 30.7, 27.1 and 23.2 now |

That was not timed on AMD. Builds through [bins](the-build.md) ask for their slots already, and take as long as before.

**Buckets by source lost.** Connections waited in 256 buckets, so that a row got eight at a time, and a lock for each bucket replaced the atomic counters. The buckets' own traffic cost what they saved:
28 to 36 core-s beside 32 to 34 here, and 26 to 30 beside 25, and 34 to 40 beside 33, on two AMD machines. The patch is in `bench/lost_designs`.

## What stands in the way

- **A move late in a run still sends through the giver's link,** and its copy still holds the run for some seconds. The holders of the copies could share that.
- **The copy needs fresh memory,** which these virtual machines map slowly. So does a taker's growth: on AMD, the kernel took half of its build.
- **One worker draws each arrival,** which takes 0.6 s, while the others have finished copying.
- **A block keeps its pooled feeds,** even if a giver has so few blocks left that own rows would be faster. That was not measured.
- **Networks without blocks** gain only the replay from step 0 and the giver's filter.
- **Real machines have not yet timed a whole move** with these changes.
