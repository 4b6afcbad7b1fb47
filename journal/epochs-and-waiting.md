# Epochs and waiting, without a master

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

What remains: if a replaced machine lives on and all its neighbours restart, they cannot tell it from a survivor until
its successor speaks. In 1 of 60,000 seeds the successor and its neighbour then dismissed each other. The run stops
with status 3 and can be resumed.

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

`bench_large_run --processes 4000 --machines 1000`, in virtual time with delays of at most 4 ms:

| Fault | All agree after | Messages a machine | Most links from a machine |
| --- | ---: | ---: | ---: |
| One process paused | 1.08 s | 281 | 21 |
| A leader paused | 0.93 s | 183 | 24 |
| A machine paused | 1.27 s | 260 | 30 |
| A machine restarted (all exchange again) | 0.06 s | 341 | 30 |

## Who drives the transport

A thread that owns the transport and hands frames over would cost two context switches a message on one core, and a
wake-up alone takes longer than a 20 µs interval. It was rejected unbuilt. The main task polls for itself, and the
service task sleeps on a timer instead of on the sockets until the main task has stayed away for a whole tick.
