# Replaced machines

## The problem

A machine is replaced, its successor saves further steps and goes down, and the old machine comes back. If two other disks have stayed in the run, one of them still knows better, whatever befalls the other.
If only one has stayed, and that is then lost or put back, the run goes on from the old step. Release 0.7.1 called those losses limits, and a test demanded them. They are bugs 563 to 567.

[An earlier proof](votes-in-memory.md#three-limits-that-stay) shows that such a history cannot be recognised afterwards. But it can be prevented.

## The ways

| Way | Rule |
| --- | --- |
| Knocks | A waiting machine on one of two disks calls the other's port four times a second. Even a refusal shows that it still has its address. After a second without any answer, it does not go on with a command that the other was given later. A start that rests on one disk waits 2 s, so a predecessor has noticed by then. |
| Leases | A launcher ends after `--timeout` without simulating, and pauses count. A new or rebooted machine is on probation for one unbroken `--timeout`. A step is reported only while two disks are past probation. |
| New secret | A start that rests on one disk is refused unless the secret is new. The old machines can then talk to nobody. |

All three include the rule of [bug 563](bugs/563-replaced-majority-goes-on.md), and the last two included the knocks.

`generation_simulation` played the same 10,000 histories under each. They have 2 to 5 machines on 2 or more disks, with and without `--evict-after`, and a timeout of 60 s. The replaced machines were simulating, resuming or switched off,
and are cut off or paused. Their successors work for 1 to 180 s. Then one other disk is intact, lost, put back, or put back with its memory. The table counts the histories that lose a reported step, or have two sides that save.

| | 0.7.1 | Knocks | Leases | New secret |
| --- | ---: | ---: | ---: | ---: |
| 563: a replaced majority goes on | 138 | 0 | 0 | 0 |
| 564: its `resume` still waits | 413 | 0 | 0 | 0 |
| 565: two vouch for each other | 264 | 150 | 0 | 0 |
| 566: a snapshot with memory | 553 | 307 | 0 | 0 |
| 567: the old machine is resumed | 1,550 | 1,312 | 400 | 0 |
| Any other | 0 | 0 | 0 | 0 |
| Replacements that need an option or a new secret | 0 | 537 | 537 | 6,243 |
| Longest wait for the first report | 1.9 s | 3.6 s | 63.6 s | 3.6 s |

**The knocks were built first, and are deleted again.** They left three bugs open. They also dismissed a healthy `resume` that waited for a machine that was switched off, and caused bugs [667](bugs/667-late-third-machine-dismisses-two-disks.md) and [683](bugs/683-late-fellow-of-a-shared-folder.md).
They did end one case that is now open: a replaced machine that still runs meets a snapshot with the old secret and `/dev/shm`, but without its processes.

**Leases were never built.** After every reboot of all machines, nothing would count as saved for 300 s, and a short run could not finish sooner. They also leave 567 open.

## The rule

A command takes in a new, old or copied folder under an earlier secret only if **at least two disks of the last generation stay, and more than half** (`base/rivals`).
The leader of a start checks that. When such a folder joins a running command, the ranks check it with the same code, since no launcher sees all who come.

A command that keeps several disks, but leaves out enough to pass this check, needs a new secret too.

So replaced disks are either too few to pass this check themselves, or have another secret than every machine that stayed.

| Question | Answer | What was wrong with the simpler one |
| --- | --- | --- |
| How many must stay? | More than half, and two | With "two", five machines can be replaced two at a time. The four old ones then go on beside the fifth's lost disk. |
| Which folders stay? | Those that have joined the epoch of the newest mark, and [have its step](bugs/780-disk-images-count-as-staying.md). Each notes the epoch in `machine-N.json` before any disk has the mark. | Any mark at all: bug 665, and two of three that are replaced one by one. The newest mark itself: a crash between two marks would ask for a person. |
| Does a copy stay? | No. The file has a digest of the folder's inode and time of birth. If [all members' folders](bugs/781-two-backups-count-as-staying.md) are copies, they count. | A long run has one epoch, so last night's backup has the newest. |
| When is a secret new? | If `run.json` has neither 16 bits of its text nor its path. More bits would let a reader confirm a guess. | Users overwrite a file in a shared home folder, and the old machine's boot script reads it. |
| When is it used up? | When a mark is written under it, or may have been on enough absent disks. Until then `machine-N.json` keeps its earlier facts. | After a failed start, the user would need a third secret. |
| And a shorter list? | It needs one only if it [leaves out most disks](bugs/782-shorter-list-avoids-the-new-secret.md), and keeps several. A run that has gone on with one disk needs one when it takes others in. | Going alone first would be a way round the rule. |
| And a script? | It needs none, since its first machine knows every epoch. If more than half of its disks are replaced at once, it starts anew in another run. | We first demanded a new secret for a kept run without the first machine's disk. That is one lost disk of three. |

`--accept-lost-steps` does not stand for a new secret. It accepts a past loss, and the secret prevents a later one.

## Meetings

A folder that dies in a recovery has no mark of it, though the others may have one, and may replace it under the same secret ([bug 822](bugs/822-two-replaced-machines-go-on-unasked.md)). These ways were weighed on paper, and the last was built.

| Way | Why not |
| --- | --- |
| Count against the newest epoch that any folder has joined, or note who joined it. | One lost disk of three needs a person if only one of the others had noted the epoch. |
| Count against the disks with which the secret was first used. | The second lost disk of three needs a person, however long after the first. |
| Note the epoch twice, and count against the newest that all had noted. | Of four disks, one is being evicted, and another is lost. That heals both before and after, but not in between. |
| Note it twice, and count against it only if its absent disks would be enough to go on. | |

A mark exists only once every folder knows that all have noted the meeting. So a folder that could be replaced unasked knows that. And whoever knows it finds the meeting in every other folder that was there, so one lost disk is one absent disk.
A meeting has a random id, since an epoch's number can be used twice. Each epoch costs one more synced write of `machine-N.json`, and two more small collectives. The file grows by one entry for each epoch of a command.

### Meetings in the library

An application has no launchers, and so had none of this (bugs [900](bugs/900-library-takes-two-replaced-machines-back.md) and [955](bugs/955-library-takes-a-copy-with-a-probe.md)). `run()` now notes each meeting itself, and calls the same `find_absence`.

| Choice | What was wrong with the other one |
| --- | --- |
| A note is an empty file beside the mark, with all facts in its name. | A file with content can be damaged or unreadable, which the launchers need further rules for. A probe is removed by the next recovery before that has a mark. |
| It is written just before the first mark. | At the join, a start that is then refused would change the folder. |
| Its id comes from the ranks' clocks. | A random one would keep the simulation from replaying a seed. |
| The launchers keep their own notes. | They need them before any rank runs, and 0.8.1 has stored them there. Only the count is shared. |

## The same machines

A wiped folder looked like a successor's ([bug 925](bugs/925-lost-folder-needs-a-new-secret.md)). Now each machine notes its last meeting in `/dev/shm`, under its folder's path and its index.
No new secret is needed if **every** disk of the newest marked meeting stays, or has a machine that remembers this meeting as its last. A later meeting of the run ends that memory, under any path or index ([bug 950](bugs/950-stale-memory-of-a-meeting.md)).

The same holds for a later meeting that broke off before its marks ([bug 951](bugs/951-crash-while-a-lost-folder-is-refilled.md)).

The first idea was to count such a machine like a disk. That is unsafe: if B's disk moves to a new machine while C is replaced, the disk counts beside A, and the old machine beside the old C.
After a reboot, a machine with an empty disk has nothing that a successor lacks, so it still needs the secret.

## What a machine remembers

[The arguments below](#what-no-rule-can-end) assume that the machine which stayed has lost its memory. We tried the real program where it has not. Of 18 histories of bugs 565 and 566, 14 went back.
They were caught only if the old machines still ran, or if the folder was lost on a machine other than the first. So two more facts are now kept in `/dev/shm`.

Both need to tell the run from a trial of its backup, which has the same id. We first used the folder's path. That was wrong both ways: a drill on spares has the same path ([bug 1082](bugs/1082-drill-bars-the-real-secret.md)), and a lost disk's successor has another ([bug 1080](bugs/1080-another-path-forgets-the-barred-secret.md)).
Now a machine lists the last 64 meetings that it has joined in each folder, by the folder's inode, time of birth and device. Each fact carries a copy of that list, and counts only if the newest mark is of one of those meetings. A bar also applies to the run's meetings [under the folder's path](bugs/1132-a-copied-folder-leaves-no-bar.md). A machine that joins a running command judges its bars by [that command's last meeting](bugs/1133-a-late-machine-passes-its-own-bar.md).

| Fact | Use | Why not more |
| --- | --- | --- |
| Each secret that the run has barred, once its ranks have started | The machine refuses it under any path, as `run.json` did before it was lost or put back. | Refusing every folder that is behind the remembered epoch would also refuse a whole backup that is restored on purpose. |
| Its last save | If its folder has no mark, the other folders must have that step to stay. | A folder that has a mark may have been restored on purpose, with all the others. The note is found by path and index, since an empty folder does not know its run. An epoch's first save is left out, since a crash can come before its marks. |

Neither can refuse one crash or one lost disk under the run's present secret. The first costs a new secret to a user who restores, before a reboot, a backup from before the last new secret.
The second costs one small read and write of memory at each save. Meetings under 0.8.1, or before a reboot, are in no list, so a new secret in the first start after either leaves no bar that applies.

Two other keys were weighed on paper. Barring only in an original folder fails in a drill with disk images. Barring only a secret that the folder has used fails in a drill that begins with the old secret.

## Copies

A mark on several disks holds a digest of the inodes and times of birth of its own file and of `record`. So two files can each show that a folder is a copy, and neither's loss is taken for that ([bug 841](bugs/841-damaged-machine-file-lets-backups-count.md)).
The mark also tells files that were copied back into the same folder. The time of the last change would tell more, but `chmod` and a backup by hard links change it.

## What it shows, and costs

| Check | Result |
| --- | --- |
| `generation_simulation successions 10000`, in which half of the successors now bring a backup | No loss. 6,409 histories need the user's word, and never for one lost disk of three. With the same secret, 2,671 lose steps. |
| `fault_simulation`, which no longer excuses any loss | None in 6,000 seeds. |
| `tests/python/test_drawn_successions.py`: the real programs, on model files and kept runs | No loss in its six histories. All six failed before. |

The simulations use the program's count of the disks, but a new secret is just a cut that never ends. So they show that the rule asks in all cases that need it. The drawn histories replace machines only between two commands.

- One lost or old disk of two costs a new secret on both machines, and one refused `resume` unless the user knows that. So does the loss of half of the disks of a longer list, which used to heal by itself.
- The run never waits. A start that rests on one disk is 2 s quicker than with the knocks. But nobody can tell a machine with the old secret that it was replaced, so it exits only after `--timeout`.
- On several disks, each machine writes and syncs `machine-N.json` at each start, and once more in each epoch. Each epoch on a list of machines has one more collective.
- One new secret in 65,536 passes for a given old one, and is refused. A file system that changes a folder's inode makes it look like a copy, which costs a new secret on two disks.

Two gaps are known. A folder of an earlier release knows only its secret's path. And if the only staying disk has lost `machine-N.json` or cannot read it, [its mark knows the last secret's text](bugs/773-secret-without-machine-file.md), but not its path.

## What no rule can end

Each argument has a bad history H, and a twin T in which the run must go on. They share three steps.

1. A fact about the successors' steps can only be on a machine that has taken part with them, or has since heard from one that did.
2. In H the successors are down. Every machine that is up has either been away since before they came, or has lost all that it had since then. So no machine that is up has such a fact, whatever we store.
3. In T those machines have the same disks, memory, secrets and commands. T can last as long as H, so their clocks agree too. They must go on in T, and so they go on in H.

| Bug | H | T | Why T must go on |
| --- | --- | --- | --- |
| 565 | B and C are replaced, with a new secret. A loses its disk and memory, and **is given the old secret again**. A, B and C are resumed. | All three were down, and A has lost its disk. | One lost disk of three must heal. |
| 566 | B is replaced, with a new secret. A is put back to a snapshot from before, **with the old secret**. The snapshot is of the whole disk, and A and B are resumed. | Both were down. | A crash must heal. |
| 567 | B is replaced, and A loses its disk and memory. The user passes over the refusal's warning, and **gives a new secret to A and B**. | A has lost its disk, and the user does what the refusal says. | Promise 6. |

The same holds where no new secret was due: B and C of three are replaced one by one, A is put back to the time between, and all three are resumed. The twin is one old disk of three.

Only in 567 does the run rest on one disk's word, and it says so in the refusal and again at the start. Only a witness outside the list could tell any H from its T.
`tests/cli/witness/test_replaced_machines.py` has the table's three as expected failures.

### A second reading

A model that had not written these arguments tried to refute them, by reading alone. **They hold for the table's histories, in which the old machines are resumed.** But they had claimed more, and the row of 566 is now narrower.

| History | Verdict |
| --- | --- |
| 565 or 566, while the old machines still run | **Not impossible, but open.** Step 3 fails: a running command need only wait for `--timeout`, and a rule can make H last longer than that. Leases do so, and ended both in the simulation above. The deleted knocks had ended a part of 566 in the real program. Both were given up for their costs. |
| 566, if the backup's files are copied into the folder that A had | **Not impossible, and [since mended](#copies).** Step 3 fails: the files have other inodes than after a crash. |
| 565, resumed | It holds only while one lost disk of three must heal unasked. A new secret for every lost disk would turn it into 567. |
| 566, resumed on a snapshot of the whole disk, and 567 | They hold. Nothing on the machines that are up differs from T. |
| B and C replaced one by one | It holds. It needs no misuse of a secret, and has no expected failure of its own. |

### Old machines that still run

Leases were given up because every reboot would wait. But only a start that needs a new secret has to wait, so we tried that in `generation_simulation`. It played 4,000 histories, of which 2,553 need the user's word.
In these, the machine that stayed gets the old secret again. The table counts those that lose steps.

| The successors wait, with a timeout of 60 s | 0 s | 10 s | 30 s | 61 s |
| --- | ---: | ---: | ---: | ---: |
| The old machines were simulating, and are cut off | 111 | 104 | 83 | 0 |
| Their `resume` was waiting, and is cut off | 288 | 266 | 222 | 0 |
| Either, and paused | 86 | 60 | 60 | 60 |
| They are resumed later | 627 | 627 | 627 | 627 |

The simulation has no notes of barred secrets, so the program loses fewer. We did not trace the paused cases that remain.

**It was not built into the program.** Only a wait of the whole timeout helps much, and that ends 38% of the cases, all of which need a misused secret. Every replacement of one of two machines would then recover in over 300 s, where 120 s are promised.
The successors also do not know the old machines' `--timeout`, which each machine may set for itself. To simulate meanwhile and only report later would leave 300 s unsaved, which breaks the same promise.

Two other ways were weighed on paper only:

| Way | Why not |
| --- | --- |
| A machine that has waited for some seconds counts as one that has slept, and asks for a `resume`. The successors wait only that long. | One crash of two machines, or one lost disk of three, then needs a person if the machine comes back later than that. So the limit must be the whole timeout, which is the table's last column. |
| The waiting machine compares clocks, since a snapshot with memory has lost time. | That holds only where the hypervisor does not move the clock on. And a snapshot with memory normally brings the processes back too. Those look like a paused machine, which must go on. |
