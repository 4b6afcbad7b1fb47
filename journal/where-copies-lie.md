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
