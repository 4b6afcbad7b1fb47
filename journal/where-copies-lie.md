# Where the copies lie

## The problem

Up to 0.6.0, each part's copy was on the next machine of the list, and the record on the first two. Machines that fail together mostly stand together in that list. Of 12 machines, two neighbours or a rack of 4
took both kept checkpoints with them, and a resume with the others began at step 0 without asking.

## The options

| Distance of a copy, in a list of S disks | Verdict |
| --- | --- |
| Always S/2 | It outlasts any rack, but one pair of machines takes both checkpoints. It is used for checkpoints with slices: all of a chain is needed, so a second distance would only add fatal pairs. |
| S/2 and S/2 + 1 in turn | For an odd S these are the same pairs. |
| Only odd distances, so that every second machine may still leave | Of 12 they are 5 and 3, and a rack of 4 then costs a checkpoint. |
| S/2 and S/2 − 1 in turn | Chosen for 0.7.0, and [given up since](#one-rule-for-all-files). |

The price is that a user can no longer halve a run's list in one step without copying folders. So a mark stores the two disks of each part, and a list that loses the last save is refused with their names.

The record's second keeper stays while it is a quarter of the list away from the first. If it were always the middle one, every second eviction would move the whole record.

The first version left a checkpoint alone if it was on any two disks. A model that tested it found that an anchor of 0.6.0 then kept its copies on neighbours for good. Now a recovery stores it anew.

With 12 machines and `--evict-after 2`, the run went on from its last save 4.5 s after two neighbours were lost, 4.3 s after a rack of 4, and 4.9 s after the first two machines.

## One rule for all files

Tests of 0.7.1 lost saved steps with a rack in five ways (bugs 511 to 513, 515 and 516). "Far enough" was half of the list minus one for a checkpoint, a quarter for the record, a fifth for a mended slice, and anything for
a slice of an earlier list. Now `Ring` places all copies and judges them: no half of the list in a row may hold all files of a part. A shared folder [has the places of all its machines](bugs/679-a-rack-beside-a-shared-folder.md).

That leaves a part one place for its copy, so one pair of machines would take both checkpoints again.

| Against that | Files of a part at the peak | Verdict |
| --- | ---: | --- |
| Nothing | 6 | It gives up what 0.7.1 had. |
| A third copy in every second checkpoint | 8 | What two lost machines cost still depends on which checkpoint was the last. |
| The older checkpoint's copy moves once the next is saved | 7 | It sends as much as the next row, and a pair still costs a step. |
| A third copy, one place further, of each checkpoint and of the record | 9 | **Chosen.** Any two of four or more machines may go. |

These are counts; no times were measured. Slices keep two files, since they are most of the room and the traffic. The tests that had been moved from five machines to six are back on five.

A chain that lies too close moves link by link, after the recovery has put its marks. Doing it beside the replay would be faster. But it takes files from the machines of the earlier list, and a crash before the marks
would leave that list unaware of it. The lone parts of a lost machine all have the same opposite, which would then hold twice its share. So both files of a part may move, to the pair with the least load.

The third copy shifted the timing of a simulated start of 36 machines, and showed a race in `Watch`: a reply that crossed a hang-up opened the link again, for good. Such a link now closes once it is quiet.

## Racks first, and then room

0.8.1 fixed each second file at the opposite place of today's list, and chose the third by the loads of hosts. That lost runs after an eviction (bug 856), and overloaded disks (962 and 964).
Now one rule holds: a part's files lie on different disks, and no host and no half of the user's list has them all. The opposite place is only the first choice. Any copy may then move to an emptier machine within that rule.

Three files always do, unless one rack has all that is left: the part's own, and those on both sides of the opposite place. In an even list, two files do only on opposite hosts.
So the machine opposite an evicted one needs a third file for its slices.

| Those two copies | The fullest disk of seven, in shares | Verdict |
| --- | ---: | --- |
| Always on the evicted machine's neighbours | 3 | By count it breaks the stated room at each eviction from an even list. |
| By a hash of the link's step | By chance | Not built. A chain has too few links for the mean to hold. |
| In eight layouts, by the link's first slice | 2.375 | **Chosen.** On 64 machines it is 2.125. |

The loads are evened out by chains of single moves. For two copies of a part that is not exact, so it was checked against the count of files that must lie outside each rack, and outside a shared folder.

| The search | Drawn lists in which a disk held more whole checkpoints than the count |
| --- | --- |
| A chain changes each part once | 44 of 19,689. Eight machines without two neighbours were among the failures. |
| A chain may change a part again | 5 of 7,882. An integer program found a better placing for all five. |
| And up to eight new starts from drawn places | 4 in 60,000 draws. An integer program found no better placing for any. |

No list was unsafe. A plain list of 1,024 machines takes 1.5 ms to place, 38 ms without one machine, and 1.4 s without a third of them, on a busy machine. The time grows with the square of the machines.
It was 1.5 to 4 times that until the search stopped asking about parts that have only one possible partner.

On the real program, 70 drawn clusters lost 276 racks or pairs of disks, and no saved step. They had shared folders, hosts with several disks, and up to just under half evicted. About half were begun by an earlier release.

Two things that 0.8.1 did now give way to room: three files on three hosts, and outlasting a half of today's list that reaches across evicted machines. Such a half is no rack.

From eight machines on, slices are now [scattered](shards.md#scattering-the-copies) around the opposite place.

## Requests to a shared folder

These are the calls of 16 machines that share a folder, as `strace` counted them for `cortex_small`.

| What | Before | After |
| --- | ---: | ---: |
| Reads in a resume | 11,271 | 942 |
| Directory entries in a resume | 9,311 | 5,325 |
| Calls on names in a save, for each rank | 60 | 42 |

Items are now read by the megabyte, and only the first machine lists a checkpoint's parts. Part of the drop in entries came from the end of `generation-N.json`.
[Two more costs](short-messages.md) grew with the square of the machines, and were ended later.
Most calls of a save check that the folder has not been moved or linked meanwhile.
