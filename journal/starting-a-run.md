# Starting a run

## Ranks are forked, not executed

Starting the program takes 27 ms, most of it in the dynamic loader (HDF5 11 ms, Highway's start-up 5 ms, cairo 4 ms), and
scanning an edge file of 10M rows takes 0.55 s. With `exec`, every rank and every restart would pay both, and the secret
would need a way across. A forked rank inherits the parsed model, the secret, its listening socket and the folder's lock.
1,024 ranks start, simulate 100 intervals and end in 3.3 s on a busy 32-core machine.

The price is that the launcher may never have a second thread, and the TCP transport resolves names on one. So the
launcher meets the others before it forks, destroys that transport, and leaves later questions to one more child.

## Launchers gossiped

Up to 0.2.1. [A roll call](generations.md) has since taken its place.

On `resume`, any one machine may have no manifest or an old one, the first machine too, and the others may be running or
starting. Three designs were weighed; only the last was built.

| Design | Why not |
| --- | --- |
| Ask host 0 | A thousand connections to one machine, and no answer when its disk is the lost one. |
| Gather up a tree, then broadcast | A missing inner machine cuts off its subtree, and nobody can say who exactly is missing. |
| Flood a bitmap of who is up, with the newest manifest among them | Chosen: 125 bytes of bitmap and ten neighbours at 1,000 machines, and every machine can name the missing ones. |

"The highest revision wins" would let a mistyped `resume --threads 4` on one machine take over a running run. So only
host 0 settles, only when nobody is running, and a settled launcher never changes its mind.

Telling every change at once was linear after all, since machines start one by one: the busiest of 16, 64 and 256 sent 68,
390 and 2,056 messages. Now only a doubling of those heard of, or a halving of the others, is told at once: 32, 66 and
112. The rest is told five times a second.

One mistake got as far as a test. Launchers passed on the saved step that they had heard, so that a machine with an empty
disk would not show an older one. A stranger with another run's folder adopted the settled manifest, told its own saved
step, and only then noticed the mismatch and left; `status` then showed 2,000 saved steps of a run that had 1,614. Now a
launcher tells only its own folder's step, and only if that folder holds the agreed run.

## Status is a locked file for each process

A pid says nothing after a reboot or on another machine, and a heartbeat cannot tell paused from dead. A lock ends with
its holder in every case. Each rank rewrites its own 72 bytes from a thread of its own, so a paused launcher or rank 0
hides nothing, and an interval pays for one clock reading. One mapped file for a machine would be cheaper to read, but a
store to it can block on the disk or raise SIGBUS, and it is not coherent on a network file system. Reading 1,024 files
did not show beside the program's start (25 ms in all).

## Binding lets go

The first version bound the workers whenever the run needed most cores and no other run had reserved them. That takes
"no other spikemux" for "nothing else". `parrot_chains` (3,000 intervals, almost no work) on 4 processes, on 32 cores with
30 to 60 other runnable threads, each figure one run:

| Workers | Bound | Unbound | Bound until a worker queues |
| --- | ---: | ---: | ---: |
| 4 × 8 | 13.5 s, 21.8 s | 1.0 s, 1.2 s | 2.2 s to 3.3 s |
| 4 × 7 | 23.7 s, 29.2 s | | 0.9 s |

The load differed between the columns, and was lowest for the second. A bound worker that yields at a barrier gives away a
whole time slice, and all others wait for it. The count of runnable threads would miss one competitor on a fully bound
machine, and involuntary switches count our own background threads; the kernel's per-thread queueing time measures the
harm itself.
