# Subscribing to ranges, and pulling their spikes

With [blocks](placement-by-blocks.md), a process wants whole populations or nothing of them. Three things did not fit that. A wish was a bit for each
source, on each link. Relays carried what distant processes wanted. And spikes came out sender by sender, while a block needs them by population.

Unless a line says otherwise, times are from single runs on four cores of a Zen 5 that was busy with other work. Equal runs differed by up to 40%. Bytes are exact.

## Wishes

A set of one sender's sources has a fourth form: runs. It is made from the ranges with `Placement::count_below`, so no step visits every source.
A filter lists only senders of which something passes, and a link that passes all that comes has none. A rank of 2,560 with 40M sources keeps
128 kB, where one bit for each source would be 5 MB.

Scattered wishes, as the library's tables have for sparse random networks, are still lists or bitmaps. No exact form of them can be much smaller, and
they never take more than 4 bytes for a wanted source.

## Routes between groups

One rank of 2,560, with 320 areas, wants 49,000 spikes an interval, or about 80 kB. The times are the `exchange` phase of a rehearsal, which is serial.

| Design | Received, kB | Serial µs |
| --- | ---: | ---: |
| Neurons dealt out one by one | 584 | |
| Groups, near machines swap first, and relays cut blocks without decoding them (`a5df53cc`) | 132 | 175 to 246 |
| **Groups, and distant machines swap first** | 81 | 93 to 107 |
| For comparison, a rank of 256 with 32 areas | 56 | 39 to 46 |

With the near stages first, a relay works for machines of four or more groups. So it gets what they all want, and has to cut about 500 blocks
an interval. To make that cheap, blocks got an Elias-Fano code, in which a run of sources is found by counting bits and copied as it is. That took 3.6% more bytes
in every run. A cut was expected to take 40 ns, and a profile showed about 300.

Turning the order round removes the cuts. Machines form one row for each group. They swap along their column first, where only a few blocks
are under way, and each is cut once for the row that it enters. All members of a row want about the same, so later relays pass blocks on as they are. The number of
stages stays the same, and the Rice code came back. Collectives keep the usual plan, so a machine of such a run has up to twice the links. Runs with hubs keep
their own plan.

Where a rank has fewer blocks than its group has areas, the members' wishes differ, and relays cut again. With 24 blocks, the serial
part was 101 µs on an idle Zen 3, against 58 with 48 blocks, and 53 for a rank of 256.

## One sorted array

Every population lies on all processes of a group, so no range is complete before the last frame. `pull` therefore gives the spikes
only at the end. In return its view lasts through the next exchange, so that synapses with long delays can fill that wait.

Workers unpack the senders' blocks into lists, and sort each list into bands of sources. Then they sort each band straight into its place in one array. The library's
tables read the same array, so nothing is unpacked twice. That takes 17 to 20 core-ns a spike, in about equal parts for unpacking and the two sorts.
On 30 workers of an idle Zen 3, 36,000 spikes took 75 µs. It is now the larger part of the exchange's cost.

| Change, by itself | Result |
| --- | --- |
| **Prefetching the blocks and the lines to write, and BMI2 instructions** | 10 to 15% less time, in six pairs of runs |
| **Lists from 128 spikes on, not from 512** | 2,400 spikes on 30 workers: 13 µs for 28 |
| **Two bands for each list, not one** | 75 µs for 85 to 92 |
| 1, 4 or 16 spikes in a bucket of the index | No difference |
| Loading several spikes' places before storing any, in two ways | No gain, though the scattering loop has 80% of a sort's samples |
| **`try_pull`** | A worker that would wait for others' lists, which was 40% of the time in `pull`, is free for other work. Not timed by itself. |

A process that is alone sorts its spikes on one worker: 2,160 of them took 83 µs on the Zen 3. Sorting each worker's contribution where it was fired
was not built.

## Rehearsals

Stand-ins are told what each rank wants. They follow the plans from each of the rank's links to all processes beyond it, and then settle the filters with the
code of the real negotiation. A test compares the outcome with that of real peers.

A rank of blocks is no fair sample: it may lack a small, busy population, and it lacks all areas of other groups. So the rates are found first, on a rank of about 16,000 neurons
that are dealt out one by one. A child process does that, so that its memory does not count in the forecast. With the rates known, the projections tell which rank has most work.
