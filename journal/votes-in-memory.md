# Votes in memory, and one clock

## The problem

The agreement of the launchers had 67 of the 326 bugs from 149 to 475, and 38 of those were found while a fix was tested. They had three causes.

| Cause | Bugs | What had been built against it |
| --- | ---: | --- |
| A vote outlived its process, on a disk that could be put back | 28 | Inodes, times of birth, notes in `/dev/shm`, voters in doubt, voters that are behind, and half of the votes for a generation that leaves nobody out |
| A machine could be evicted while it started, or stored its vote | 10 | A stand-in that answered meanwhile, and a thread that stored votes ahead |
| The ranks' timeout raced with the launchers' count | 8 | Eight counters for each machine, to find the last moment before some rank gave up |

## The rules

1. **A voter is a running launcher.** Its history is in shared memory, where only its own children reach it. The rule of
   [dynamic voting](generations.md) is the same. A restarted launcher is what a machine with an empty disk was before. Since 0.8.0, it [inherits the votes](bugs/599-restarted-machines-do-not-evict.md) unless its machine has rebooted.
2. **A command begins with all machines of its list.** So its generations are nested. If all machines of one are there, so are all machines of every later one, and
   no vote is needed. That had been false while a resume could take machines back without all the others.
3. **With `--evict-after`, only launchers give up,** and their clock stands still while the leader expects an eviction. A leader that takes over may then
   simply count anew.

`agreement.cpp` went from 689 lines to about 480, beside 130 for the choice of whom to evict, and it touches no disk. Users lose `resume --evict-after`,
and get the command with the shorter list. A machine that is lost during a command's first build ends it.

A script begins a command after every `ResetKernel`, so a cut link or a loss in those builds ended it, or cost `--timeout`. The launchers that begin a script's run therefore vote at once.
Neither reason for waiting holds for them: the run has saved nothing, and all its generations share the first machine.

## What could not go

**The notes in `/dev/shm`.** [A second disk must vouch](a-second-disk-vouches.md), and a plain crash of one of two machines must still recover by itself. A crashed
machine's disk and a snapshot of it differ in nothing, so one note stays. It holds an epoch, and no longer the identity of a file.

**A test for replaced voters.** A running launcher can have been replaced, and it could make a majority with the machines that its successor has helped to
evict. A random number for each launcher does not help a machine that has never talked to the successor's launcher. But all ranks have joined an epoch with it. So a
launcher leaves when another knows of an epoch that it has missed. For that, it must know every epoch of its own ranks before any disk does, so they note it before their
first collective. An orderly end counts as one more than its epoch, which replaced the stored count of commands.

## What failed

`generation_simulation` now runs the clocks too: the watch on the ranks, the wait at a start, and giving up. Its stories demand that a bad machine goes neither too early
nor too late, and that nobody else gives up. They found these, before any real program had run:

| Seeds | What happened | Mend |
| --- | --- | --- |
| 24 of 1,000 | With the link between the first two machines cut, both led. Each evicted the other at the same moment, and the votes were split. | A leader counts anew while it hears a machine whose lower leader expects an eviction. |
| 147 of 4,000 | The loser then saw that the others could not follow it, and at once proposed all machines again, which needs no votes. | It waits for `--evict-after` first. |
| 1 of 1,000 | Half of the disks hung. The first healthy machine gave up, so the rest had a silent machine to evict, and their clocks stopped. | A machine says that it gives up, and those that expect no eviction follow. |
| 1 of 1,000 | A late message from before a start passed for a newcomer that no disk vouched for. | The newcomer, too, must answer before a launcher leaves for it. |

Two short cuts failed on the real programs. Giving the ranks endless timeouts also let a save hang for 270 s, since the saver reads the same limit. And a waiting
command was to count as overtaken only if it had been paused, but a small model goes on and ends within a pause that is too short to be seen.

## Three limits that stay

A replaced machine that was cut off and kept running can still take saved steps back, in the three cases of the promises' limits. In each, all machines that are up have the
same disks, memory and messages as in a history in which they must go on.

| Case | The history that looks the same |
| --- | --- |
| Its own `resume` still waits, and another disk is lost | An ordinary resume of two machines, of which one is new |
| Two machines were replaced, and the third disk is lost | One lost disk of three |
| The only other machine is put back with its memory | A plain crash of one of two |

**What a stored fact could end is ended.** A machine that has lost its disk, but not its memory, did not know which run's note to read. It now reads that of the run whose
terms it is offered, and dismisses a sender that has missed an epoch. The note of a place in a list also names its folder, so it leads to what that folder did with a shorter list.
That ends the case of two machines that were left out and vouched for each other, unless the third has rebooted too.

**Nothing can end the rest.** Call the history with successors H, and its twin in the table T.

1. A fact about the successors' epoch can only be on a machine that took part in it, or that has since heard from one that did.
2. In H, the replaced machines were cut off throughout, the successors are down, and the only other machine has lost its disk and memory, or has both from before. So no machine that is up has such a fact, whatever we store.
3. A cut and a peer that is down both look like silence, and T can last as long as H. So each machine that is up has the same inputs and clock in both, and does the same.
4. If it goes on in H, saved steps go back. If it refuses in T, one lost disk or one plain crash needs more than promise 6 allows. And the operator's answer to that refusal would be a new command, which in H is the resume of a replaced machine.

One way round is to make H impossible: successors save nothing until their predecessors must have given up. That takes a whole `--timeout`, after which the survivors have given up too.
Another is to let a waiting `resume` count only for a few seconds. It would narrow the first case without closing it, and machines that are started by hand would dismiss each other in turn. Neither was built.

Release 0.8.0 counts these as bugs, and [prevents H by a new secret](replaced-machines.md).
