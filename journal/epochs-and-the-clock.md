# Epochs and the clock

[Launcher numbers](signs-of-life.md#who-has-a-rank-numbers-in-place-of-clocks) have since replaced the start times that appear here.

A survivor gives way if another machine's disk shows a later epoch that it never entered. That needs later epochs to be
larger. But a new job knew earlier epochs only from names on the disks, and in seed 6094871 of the
[fault simulation](fault-simulation.md) damage had removed those. The jobs joined epochs with the counters 1, 2, 3 and then
1 again. When a copy with a later counter returned, a healthy machine stopped.

| Option | Verdict |
| --- | --- |
| Give way only after a noticed pause | Lets in a machine that was replaced while it was only cut off, which is far likelier. Not built. |
| Store the launchers' start times in the mark | Changes a stored format, and the damage can take the mark too. Not built. |
| Each process proposes an epoch above its launcher's start time | Built first. Every machine that starts late then floods an epoch of its own. |
| Only rank 0 does | Chosen. No join ends without rank 0, so the order is the same. |

Messages of the busiest machine during the setup, from `bench_large_run` with 512 processes on 128 machines. The last two
rows ran with virtual start times.

| The machines start within | 0 s | 2 s | 20 s |
| --- | ---: | ---: | ---: |
| No clock | 434 | 934 | 3,698 |
| All clocks | 434 | 4,008 | 8,099 |
| Rank 0's | 434 | 970 | 3,736 |

[Sleepers](sleepers.md) later needed all clocks after all. Rank 0 now learns the latest in the join, and proposes once.

To make room, the random part shrank from 40 bits to 24, and one count is 17 ms. Stored epochs are only ever compared as
whole numbers, so old folders open as before. Two proposals with one counter now coincide once in 17 million.

The seed passes, but that shows little, as the new names send it down another path. A variant of the simulation with
only damaged and lost disks did not find the old failure in 20,000 seeds either. The evidence is a test in
`tests/protocol/epoch_test.cpp`, which fails without the mend.

What remains is the same resumable stop, if besides all that the clocks were set back and the copy has lost its attendance.

## A test that had passed by luck

The change made the large run with late machines and slow first packets open 22 links, where its test demands 21. The
first guess was that such links are unavoidable, as the old code also opened more for 5 of 16 network seeds. A trace
showed otherwise. In the tick after its first join, a process still counted the wait for a neighbour that had only just
started, and looked behind it. It now gives such a neighbour the usual 250 ms, and all 16 seeds open 21.
