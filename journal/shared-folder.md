# What a run asks of a shared folder

## The problem

With 256 learning ranks, a save of 0.8.2 made 48,000 metadata calls, of which four in five were look-ups before a change of a name. The ranks entered the folder one at a time, with 32,000 calls in a row.
After a recovery, rank 0 removed everybody's old links. At 2,560 ranks, a centre would have seen 53,000 calls a second, and five minutes for each start.

## A save

A rank still writes three files: its part, its link and the link's copy. Each is created, synced, renamed and later removed, so 12 calls are the floor, or 3,072 for 256 ranks.

| Change | Calls that it spares a rank, by reading the code |
| --- | ---: |
| A part's draft is created and renamed without a check of the folder | About 70 |
| Only this epoch's files that exist are removed, with one check for all, and one `openat2` each in place of a look-up of every component | About 80 |
| The site's leader makes, syncs and removes the folders, between barriers | About 13 |
| The link's copy is made and verified through the open files | 6 |
| A rename needs no look-up before it, since the open file tells afterwards whether NFS has repeated it | 3 |

**Why that is safe.** A check never kept a sleeper from acting, since it can fall asleep right after it. Safety rests on the names.
A draft lies in a folder that bears its own epoch, and that the leader has just made after a check. No other run has that folder, and no other process writes that name, so the draft replaces nothing.
A removal concerns only a state that the leader has outdated after a later mark. Marks, segments, folders and the files that a recovery mends are checked each time, as before.

| Other way | Why not |
| --- | --- |
| One file for many ranks | Fewer calls still, but locks on stripes, and one damaged file takes all. The 5,000 were met without a new format. |
| Final names in a folder that the leader renames | It spares three calls, but a sleeper's late file could then appear in a named checkpoint. |
| A call in `Disk` that brackets a save | Each of four wrappers would have to pass it on. The names say the same. |

A folder's sync by the leader now stands for all machines' renames in it. The parent's name has always rested on that. No network file system was tried.

## A start

The first member to enter holds the lock alone, and then holds a byte that says so. Whoever sees that byte takes the lock shared, and enters beside the others. Storing the options works alike.
A member that would have to change a common file still takes its turn. A follower never counts as alone, so no two do what only a lone member may.

Each launcher also searched the whole folder for corruption, with six look-ups for each other machine. Only a folder of one machine can be set aside, so that question now comes first.

The first to enter a used folder also made four calls for each machine, one after the other: it looked for links among the machines' files, and removed their places and status files. With 256 ranks that was 1.15 s of a resume, while all waited.
The listing now tells which names are links, and up to 64 threads share the removals.

## Results

`bench/checkpoint/shared_folder.py` ran once for each row, with 16 links, on 16 cores of a machine with a load above 100. So trust the counts, and the differences that the delay makes.
The two programs gave the same digests on 32 ranks. On 256, 0.8.2 had not finished when its 200 s were over; its 48,116 calls for a save are from `strace`, with 64 links.

| | Ranks | Calls: a save | A start | A resume | Seconds: a start | With 1 ms a call | A resume | With 1 ms a call |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 0.8.2 | 32 | 7,870 | 12,882 | 20,434 | 1.03 | 16.4 | 2.56 | 14.4 |
| Now | 32 | 766 | 8,775 | 16,653 | 0.75 | 1.15 | 0.97 | 2.77 |
| Now | 256 | 4,798 | 63,213 | 125,712 | 2.89 | 2.84 | 5.47 | 6.35 |

The resume of 256 ranks misses the 3 s there, but 5.5 s of it pass without any delay.

## The calls that a resume waits for

All wait for the first launcher to enter, and then for the first rank. `shared_folder.py --only-resume` counts the calls of the busiest thread of each, which a busy machine hardly changes.
A trace with a stack for each call showed where they came from, with 16 links. The savings are counted from that trace and the code.

| Change | Calls in a row that it spares |
| --- | ---: |
| The launcher's search for links takes each name's kind from the listing, and threads share a level's folders | About 150 |
| All links are surveyed at once, and eight threads list and sync their folders. That also turns two collectives for each link into two in all. | About 115 |
| The threads also look for unfinished files | About 60 |
| A link that every rank has at hand is not opened a second time to find that nothing must be sent. That spares a further collective for each. | 32 |

| Ranks | Before: all calls | A launcher's in a row | A rank's | Seconds | Now: all calls | A launcher's | A rank's | Seconds |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 16 | 9,415 | 415 | 635 | 2.40 | 8,674 | 253 | 431 | 1.94 |
| 64 | 35,412 | 414 | 635 | 3.35 | 32,226 | 257 | 431 | 3.11 |
| 256 | 133,314 | 409 | 635 | 20.9 | 122,687 | 285 | 431 | 18.7 |

So the delay of 1 ms costs about 0.7 s in place of 1.05 s, at any number of ranks. The seconds are single runs on four cores, of a machine with a load near 100, and say little about the 3 s.
0.8.2 took 5.46 s with 16 ranks. Its launchers enter one after the other, which the counts in a row do not show.

On a quiet EPYC with 32 cores, `8f95e142` then resumed 256 ranks in **3.04, 2.83 and 2.60 s**. 0.8.2 took its turns between those, and was given up after 25 s each time.

With all ranks on one machine, the cores are the limit. A resume of 96 ranks, with one save and the end, took 0.3 CPU seconds a rank under `perf`: half in the kernel, for sockets and switches, and no function of the program above 2%.

| Other way | Why not |
| --- | --- |
| Each link is listed by another rank | It needs no threads, but another machine's NFS client may remember a folder as missing. |
| Threads read the links' headers too | It would spare 56 calls, but hold eight indexes at once. |

## A lost node of a job

`bench/record/lost_node.py --spikes 3e9 --files 43000` ran `job.sh` on the tests' stand-in for `srun`, with 1 ms for each call. Four tasks shared four cores with other work, and the folder was in memory.
The record had 3.06e9 spikes in 44,929 files and as many copies. One process had written it, since 1e10 spikes would have taken half an hour there. 5e7 synapses learned for 100 s before each loss.

| Seconds after the task froze | The node is left out | The run goes on | It has saved beyond the step that it had |
| --- | ---: | ---: | ---: |
| A spare takes the place of the second node | 32.8 | 51.3 | 63.1 |
| Three nodes go on without the first | 32.9 | 54.9 | 66.1 |
| The same two, with 1e7 spikes and 2e6 synapses | 32.7, 32.5 | 34.0, 34.4 | 43.4, 43.9 |

That is within the 120 s, so nothing was changed for it. Three things flatter it. The frozen task's locks end with its step, while a file server may keep a dead node's for minutes.
A listing counts as two calls however long it is. And both losses came just after a save, with about 2 s of work unsaved.

## The bytes and calls of an hour

`--recover-within` scales all periods: the shortest between saves, the most that is unsaved, and the cycle of the slices. The report counts the calls of the ranks' disks and of their checks.
`plan` takes the shortest period and a replay of 0.75 times the simulation, so it errs on the high side. It leaves out the slices that a run adds because they are cheap.

## What is left

- Of the first rank's 431 calls in a row, 112 are for the 16 newest segments and 64 for the links' headers.
- Every member lists `status/`, so the names that are listed grow with the square. The requests do so only beyond a thousand or so names.
- No lost node was timed under a real Slurm, or on a real file server.
