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
| S/2 and S/2 − 1 in turn | **Chosen.** |

The price is that a user can no longer halve a run's list in one step without copying folders. So a mark stores the two disks of each part, and a list that loses the last save is refused with their names.

The record's second keeper stays while it is a quarter of the list away from the first. If it were always the middle one, every second eviction would move the whole record.

The first version left a checkpoint alone if it was on any two disks. A model that tested it found that an anchor of 0.6.0 then kept its copies on neighbours for good. Now a recovery stores it anew.

With 12 machines and `--evict-after 2`, the run went on from its last save 4.5 s after two neighbours were lost, 4.3 s after a rack of 4, and 4.9 s after the first two machines.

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
