# Epochs and waiting, without a master

[Signs of life](signs-of-life.md) has since replaced the accusations, the search and the start times that appear here.

## Who counts as a rank

A restart must end the epoch at once, and a process that wakes after it was replaced must not fight its successor.
Clocks cannot order the two across machines, and a disk may be empty. Taking the last process heard lets a delayed
message from a dead one push out a live one. So a newcomer must repeat the number of the process that it replaces.

The first version passed its own tests. The fault simulation then found, each in one of some thousands of seeds:

| What happened | Wrong assumption | Now |
| --- | --- | --- |
| A sleeper's abort ended its successor's run | A peer that names the present epoch belongs to it. It had only heard of it. | Only neighbours know each other for certain; others must say that they joined. |
| Restarted processes joined the same epoch a second time | Some neighbour of a restarted process survives long enough to notice. | A new process never enters an epoch that it knows was joined. |
| A newcomer was dismissed | No join ends for a process before all its neighbours have heard of it. With one-way links it can. | A stranger that joined an epoch which this process entered is admitted. |
| Old and new machine took turns as one rank | The one with the later last epoch is the younger. | The one with the later first epoch is. |

That left two holes. A process that was replaced before it had ever joined looks exactly like a newcomer, and pushed its
successor out. And if all its neighbours restart, nobody alive knows that a sleeper was replaced.

| Way to order two claimants | Verdict |
| --- | --- |
| The one that answers at the rank's address | Exact, but a second connection for every link, and it would refuse a spare machine at another address. Not built. |
| The holder keeps the rank while it answers | Every restart would wait for a dead process's silence, and a sleeper that wakes in that time wins. Not built. |
| Ages, on monotonic clocks | Each neighbour gets another error, so they can disagree; and a paused virtual machine's clock may stand still. Not built. |
| The launchers' start times, on the wall clock | Chosen. All neighbours see one order. The older claimant is refused only if the holder speaks, so a wrong clock costs 30 s and not the run. |

It replaced the rules on first epochs and shared joins in the table above.

For the second hole, a new process brings the newest epoch on its disk into the join, and a survivor that never entered
that epoch gives way. The idea took four corrections, each from one seed in 50,000 to 200,000, and each time a healthy
process had given way:

| The later epoch came from | Now |
| --- | --- |
| A failed start whose only trace was on a disk that the last join did not see | The counter must be higher, not only the random bits. |
| A removed probe that a power loss brought back | The folders are synced before they are listed. |
| A probe that a sleeper wrote on waking | Probes do not count here. That also showed that an epoch had no name on disk between its probes and its mark, so a restart could choose an earlier one. Probes now stay until the mark. |
| A sleeper that had taken part while its successor was down | Disks count only if all survivors are on one machine. |

A dismissed leader's followers used to linger, end epochs by calling strangers, and at last pass their timeout to a
process that had just started. The leader now dismisses them, and a young process doubts a timeout.

That still let many sleepers in. [A sleeper without its successor](sleepers.md) has the rule that replaced it.

## A split ending

Whoever leaves first cannot know that its last message arrived. A shorter timeout at the end only moves the problem:
those that give up early strand the ones a step behind, which still have the long one. So the wait is cut short only on
evidence, a closed port, and only once every machine is known to have its report. With one launcher killed in that
window, the other exits with 0 after 2.2 s. A peer that is merely silent is waited for as ever.

## Whom the run waits for

Following each wait to its end names only the first silent relay, and leaves the processes behind it out of the
conversation. A fixed second mesh would cost every process sockets all the time. Instead blocked processes probe
their neighbours, and a late peer's neighbours too.

That fed on itself. With 1,024 processes on a busy machine every peer was late during the start, each process opened
links to look behind them (one of 512 processes had 517 descriptors), and the run did not start in 100 s, though it
had in 3 s minutes before. Three changes ended that: patience grows with the median round trip, in a large run each
neighbour of a late peer probes only the next few, and a large run on one machine uses a tree. 1,024 processes then
start and exchange in 3.3 s on four cores.

Accusations at first only faded, which took up to 2 s, so ranks that had been slow in one interval were still named in
the next. Now the accuser withdraws them.

### All missing ranks, without probing them

With a limit of 64 extra links, a machine that was cut off from 63 others named only a part of their ranks, however
long it waited.

| Option | Verdict |
| --- | --- |
| Probe on without a limit | Links linear in the run, when it can least afford them. |
| Flood who is present, with ages | Every status as long as the run, in every stall. |
| Infer: missing is whatever cannot be reached along the neighbours without passing a silent rank | Chosen. Alone it blames the healthy followers of a paused leader, so those who find a way around say so, as witnesses. |

The search then only has to find a way around, and could shrink. That mattered more than expected. On a network that
delays the first packet on an idle path by seconds, one late peer made a process call others, which were late for the
same reason. With delays of up to 3 s, 64 machines had 490 links each by their second checkpoint; they now have 22.

Two older faults showed on the way. A process that had not itself been blocked kept its hearsay, and spread it in the
next stall. And when a cut healed, the first link to come back carried the smaller side's accusations to everybody: 101
healthy ranks of 128 were named. Sparing only peers that were still counted as missing left 3, as that set shrinks
with the first link; the smaller side now holds back for a second from every peer that returns.

### Finding the rest of a small side

Scattered machines that were cut off together mostly did not find each other, though a process that had lost most of its
neighbours could probe 64 more. No logarithmic search can: any two machines may be the pair, so for every pair one must
call the other, and that is half of the run for each. What can be chosen is who pays, and what is left afterwards.

| Option | Verdict |
| --- | --- |
| Meet at a few fixed machines | They are on the other side. |
| Search when most neighbours are lost | Two racks keep half of theirs, and on a slow network all would search. Not built. |
| Search when half of the run is missing, all at once | 1.45 s at worst for a pair among 256, but 159 links after the heal. |
| The same in three waves, giving up the last one's calls | Chosen: 1.65 s and 87 links. Before, it was 96. |

`bench_large_run --scattered` cuts in the middle of an exchange. A run fails if, at any time from 2 s after the cut until it
heals at 4 or 5 s, a side does not name exactly the other or reports two done steps. Links are the most that a machine has
or calls during the cut.

| Machines × processes | Cut off | Failed before | With two done steps | Failed now | Slowest now | Links before, now |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 256 × 1, 20 seeds | 2 | 16 | 5 | 0 | 1.65 s | 88, 83 |
| | 3 | 17 | 3 | 0 | 1.66 s | 89, 85 |
| | 5 | 16 | 4 | 0 | 1.46 s | 90, 86 |
| | 10 | 10 | 0 | 0 | 1.46 s | 90, 89 |
| | 30 | 0 | 0 | 0 | 1.45 s | 96, 83 |
| | 80 | 1 | 0 | 0 | 1.30 s | 106, 67 |
| | 128 | 0 | 0 | 0 | 1.11 s | 103, 61 |
| 1,000 × 4, 2 or 3 seeds | 2, 3, 5, 10, 30 | 15 of 15 | 6 | 0 of 12 | 1.66 s | 103, 224 |
| | 500 | 3 of 3 | 0 | 0 of 2 | 1.46 s | 111, 89 |

So the price is a sixth of the run in sockets, on a machine that is cut off. The other side does not search. If a network
fails whole for over a second, every machine is cut off, and each can keep the links of one wave and of those that called it.

On 256 real machines under `cortex_4m`, sides of 3 and 10 were right 0.6 s after the first machine showed that it was waiting. The
sockets of a whole machine, its tunnel's included, rose by up to about 130 in those cuts and 270 in an outage of the whole network. After the
outage the median machine kept 40 more than at the start, and the run went on at about its earlier speed.

What went wrong on the way:

| What happened | Wrong assumption | Now |
| --- | --- | --- |
| Sides of 30 agreed, and then did not | One successor is enough. The likely cause is that accusations faded on the way round. | Four. |
| Machines that had found each other said nothing for a second | A peer that returns means that the cut has healed. | One whose whole lists accuse nobody on this side is told at once. |
| A machine knew of a witness but not of its accusations, and missed nobody | The ranks picked to look behind late peers stay the same. They shifted, which also withdrew true accusations. | They are kept. |
| 36 machines with slow first packets had 33 links, not 21 | Only a cut makes half of the run silent. So do the first calls for a checkpoint. | A searcher must have lost a neighbour itself. |

Exact halves held nothing back when their cut healed, and named up to all of their own ranks; now both do. After about
one heal in eight of a side of up to five, one or two healthy ranks are still named for a moment, as before.

### A long early delivery

A process that was delivering early counted as blocked, even when all its frames had come. So nobody found it slow, and
after 3 s each process named those that it waited for. It now says that it is blocked only while it lacks something.

### Cost by size

`bench_large_run` with 4 processes a machine, in virtual time, for the busiest machine. Rounds are the longest chain of
messages between machines, acknowledgements included.

| Machines | Setup: links, messages, rounds | Interval with checkpoint | Recovery from an empty disk | A paused machine is named after |
| ---: | --- | --- | --- | ---: |
| 16 | 6, 191, 119 | 19, 49, 41 | 19, 299, 236 | 0.91 s |
| 64 | 9, 323, 193 | 22, 95, 102 | 22, 483, 440 | 1.45 s |
| 256 | 12, 508, 289 | 28, 78, 94 | 28, 599, 684 | 1.45 s |
| 1,000 | 21, 921, 384 | 39, 158, 171 | 39, 818, 891 | 1.46 s |

All these times count from the fault, up to 0.2 s before the run stands still.

## Who drives the transport

A thread that owns the transport and hands frames over would cost two context switches a message on one core, and a
wake-up alone takes longer than a 20 µs interval. It was rejected unbuilt. The main task polls for itself, and the
service task sleeps on a timer instead of on the sockets until the main task has stayed away for a whole tick.
