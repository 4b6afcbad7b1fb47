# A sleeper without its successor

[Launcher numbers](signs-of-life.md#who-has-a-rank-numbers-in-place-of-clocks) have since replaced the start times that appear here.

A machine is replaced while it is paused or cut off. Its successor saves further steps and goes down, another machine
loses its disk, and the first one, the sleeper, wakes. The run then went back behind a saved step, at times without a word.

## What can be known

| Who else has worked with the successor | Before | Now |
| --- | --- | --- |
| A neighbour that knew the sleeper | Dismissed | Dismissed |
| A neighbour that never knew it | Let in after 30 s, like a successor whose clock is behind | Dismissed, as it has joined before |
| A disk, with all other processes new | Gave way, unless it had heard of the successor's epoch on waking | Gives way |
| A process that is no neighbour, or a disk beside any other survivor | Let in | Gives way |
| Nobody | Let in silently. The successor's return could stop a healthy machine. | Let in with a notice. The successor's return restores its step. |

The last row cannot be told from a machine that waited while the other lost its disk, and promise 6 demands that this
goes on. So the notice comes in both cases: whenever a survivor's last mark is on fewer than two disks. A sleeper whose
processes have never joined cannot be told from a machine with an old disk, except by clocks, and a wrong clock would
then refuse a resume for good.

## Telling the sleeper from the successor

Once a sleeper has taken part, a paused successor has missed an epoch too. Failures are in a variant of the
[fault simulation](fault-simulation.md) in which half of all faults are this one.

| A survivor that has missed an epoch gives way | Verdict |
| --- | --- |
| Only if all survivors are on one machine | The old rule, with the holes above. |
| Unless a neighbour is seen to hold another process for its rank | 5 successors gave way in 100,000 seeds, as their leader had restarted. |
| Unless a neighbour holds an earlier launcher's, and is ahead | 8 in 120,000: the neighbours had restarted too. Two cruder forms let sleepers in, once in 300 and once in 600 seeds. |
| If its machine had a later launcher in that epoch | Chosen. The start times are stored in marks and probes, which were empty, so the format's version stays. |

## Wrong guesses

- That a process which entered an epoch was the one that counted in it. A sleeper finds its successor's epoch among its
  unread messages, and enters it. A join now has two rounds, and only the end of the first counts.
- That rank 0's clock orders all epochs. With rank 0 asleep, its new epoch was below its successor's, and the other
  machine took itself for replaced when that came back.
- That a process's memory of its last save lasts. A host calls `run()` again if the epoch ends while it leaves.
- That only a sleeper finds its unfinished files removed. In a shared folder a paused successor does too, after a sleeper
  stood in, and it aborted. A disk error beside a later epoch now only ends the own.
- That a verdict from a process that has never joined is fresh. A sleeper carried one job's disk error into the next.

## Result

With this fault among the others, the old code failed 213 of 20,000 seeds: 176 let in a sleeper that could be known, and 37
went back without a word. The new code failed none of 100,000, and one of 160,000 in the variant. There a job began
0.07 s after the last one's disk error, and a sleeper that had never joined stopped it with that error.

No verdict's age settles that, since a sleeper cannot tell how long one lay among its unread messages. Nor does the start
time of its origin's launcher, which the receiver may not know to be outdated. So a process in its first 2 s now waits for
the rest of them before it believes another machine. That delays a failure at a start by 2 s in all, where the usual doubt
would take 5 s for each hop. A successor that comes later still can be too late, and a resume mends that.

## Cost

`bench_large_run`, for the busiest machine. A roll call also carries 16 bytes for each machine.

| Setup of | Messages before | Now | Rounds before | Now |
| --- | ---: | ---: | ---: | ---: |
| 256 machines, started at once | 469 | 557 | 288 | 369 |
| 128, started within 2 s | 958 | 990 | 878 | 925 |
| 128, started within 20 s | 3,705 | 3,731 | 2,249 | 2,313 |
