# Moving only the lost part

## The problem

Up to 0.8.2, a placement followed from the number of processes and their shares. So an eviction or a move gave 7/8 of all neurons of eight machines another owner. Each machine then sent nearly all its weights, and wrote what it got into a scratch file.

## The table

A *shard* is a block, or one of 64 classes of ids for each process. On a sheet it is a piece of a patch. The first table is read off the plain placement, so an undisturbed run uses the same arithmetic and writes the same files as before.
After that, each rank either gains shards or loses some, and only as many as its share asks for.

| Where the table lives | Verdict |
| --- | --- |
| Nowhere: a function of the full list, the evicted machines and the shares | With 16 blocks a rank, only exact counts are even enough, and those depend on what came before. A `resume` with a shorter list forgets the full one. |
| In each mark or part | The engine is built before a recovery opens any of those. It would also be written at every save. |
| **In one small file on each disk** | It is only a hint, since a checkpoint loads on any placement. So it needs no commit and no format number, and 0.8.2 ignores it. |

A rank may now have one shard more than its share. That is up to 2% with 48 blocks a rank, 1.6% with classes of ids, and 6% with the least of 16 blocks. The shards are cut anew if a rank would have fewer than 12, or if the processes have halved or grown by a quarter.

A recovery lets the owner of most of a part supply it, and reads its own items where they lie. Ranks move up in an eviction, so in a shared folder a part is passed to its owner once its index is read.
The moved items of many links are fetched at once, as long as they take no more scratch room than one link and a half.

## Scattering the copies

This was 0.10.0. It cost [saved steps](bugs/2550-three-neighbours-of-eight-take-both-copies.md), so slices are now [scattered only within a named rack](every-copy-after-a-recovery.md).

Let S be a machine's weights. In an eviction from eight, 6/7 S go to the adopters, and 2 S make new second copies. With the copy on the opposite machine, that one sends all of it. And since any half in a row had to be outlasted, both of those shares needed two new files.

Now the links of a chain take turns at up to four machines within two places of the opposite one, and within the other half. Each turn is a permutation, so every disk still gets one machine's copies in every save. All lone files of all links are sent side by side, straight to their last place, once the replay has fetched what it needs.
If a disk refuses one, the rest goes link by link as before.

These figures are calculated, for S = 8.7 GB and 100 MB/s. A second lost disk is fatal if it is one of the w holders. That danger lasts for about 60 s of waiting and building, and for the sending.

| Holders w | Neighbours that may go, of 8, 16, 64 | Fatal pairs, of 8 and 64 | A holder sends for | Risk from independent losses |
| --- | --- | --- | ---: | ---: |
| 1, in 0.8.2 | 4, 8, 32 | 14%, 1.6% | 420 s | 1 |
| 2, within one place | 3, 7, 31 | 29%, 3.2% | 124 s | 0.8 |
| **3 or 4, within two** | 2, 6, 30 | 43%, 6.3% | 83 or 62 s | 0.9 or 1.0 |
| 8, within four | none, 4, 28 | 13% of 64 | 31 s | 1.5 |
| The whole other half | 1 | 57%, 51% | 62 s, or 8 s of 64 | 1.0, or 4.5 |

The sending goes on beside a replay of a minute or more. So from four holders on, a wider scatter gains no time, and only adds risk. In lists longer than eight, a machine at the end of a half has fewer holders, and one of them has at least half of its copies.
Lists shorter than eight keep the opposite place. Whole checkpoints and the record keep the old rule, since they have a third file.

**A copy does not lie where its shard is adopted.** That would take a file for each holder in every link. With an even load, w holders can adopt only w/7 of the lost share, or w/63. So it would save 0.3 S of 2.86 S on eight machines, and 0.05 S on 64.
The wanted 2.5 S need a scatter over the whole other half, at the risk of the last row. The busiest link sets the time, and that sends less than S either way.

**Named racks** count as one host each. That needed no new rule, and it also serves racks that are interleaved, or larger than half of the list. The halves are then those of the list of racks.

## Shares

| Change | Why |
| --- | --- |
| The calibration takes the best of four rounds | A machine that is disturbed for a part of it is not slow. |
| Machines within 10% of the middle one count as equal | One slow machine no longer gives all others shares that are fitted to noise. |
| A move to equal shares needs no margin | The margin of 10% kept [0.81 to 1.18](bugs/1580-equal-machines-keep-uneven-shares.md) for minutes. |
| A loss of 15% that has lasted for 30 s moves at once | With a move of 100 s, a machine at half speed had to wait for about 280 s. Such moves are ten times their cost apart, since stolen time wanders. |

## What was measured

`bench/shares/faults.py` ran learning areas with one core for each machine, 16 links to a chain, and folders in memory. Other work loaded the 32 cores two to five times over, so the bytes say more than the times.
Each row is one run, unless it has two figures. Times are from the fault until the run is where it was, without `--evict-after`. Within each model and duration, all runs had the same digests of record and weights. For the links of 10 MB/s, an undisturbed run had them too.

| An eviction | Program | Sent, MB | By the busiest | Time lost, s |
| --- | --- | ---: | ---: | ---: |
| 8 machines with S = 143 MB, 100 MB/s | 0.8.2 | 1,966 | 509 | 20.5 |
| | The table alone | 965 | 411 | 16.3 |
| | And scattered copies | 524 | 180 | 19.5 |
| The same at 10 MB/s | 0.8.2 | 1,998, 1,997 | 507, 507 | 98, 101 |
| | Both | 553, 554 | 185 | 34, 34 |
| 64 machines with S = 14 MB, 100 MB/s | 0.8.2 | 2,305 | 82 | 21.6 |
| | Both | 231 | 16 | 17.7 |

At 100 MB/s these small shares wait for the cores, and the times differ only by the load. A link of 10 MB/s carries one in 14 s, where the target's takes 87 s.

Exactly the lost machine's neurons change their owner. **The wanted 2.5 S are missed:** eight machines sent 3.7 S, and 64 sent 17 S. The count is of all bytes on the links, and slices explain about 3 S.
The rest was not taken apart. It includes the newest checkpoint, which every machine stores anew with its copy, the logged spikes, which all machines get, and the launchers' messages. Those grow with the machines, and weigh much beside 14 MB.

A machine that came back with an empty disk cost 34 s at 10 MB/s, and 36 s with 0.8.2. Its own link must carry 2 S, so scattering gains nothing there.

One of eight machines was stopped for half of the time. It shed shards after 35 s, and then had a share of 0.50. The load changed the pace by more than that, and gave the others 0.69 to 1.44. So neither the pace after a move nor equal shares were shown on real processes.

## What is left

- **Moves do not go on beside the simulation.** A move is a save, a build and a replay, in which only the moved shards are sent. It deletes nothing: the old links stay until their slices are stored again.
  A machine that joins fetches its whole share, one link at a time between the stages of the replay. Fetching the next link beside a stage would hide up to half of that. To hide all, the joiner must get its links while the others still simulate.
- **The builds.** Every rank whose shards change draws all its synapses again, and the others too, since the engine holds the placement. Stolen time wanders within minutes, so following it needs an engine that can add a block.
- **One save's copy takes one path.** A slow pair of machines now holds up a quarter of the links, and not all. A file for each holder would use all four paths at once.
- **The newest checkpoint** could stay in its old layout, as the links do.
