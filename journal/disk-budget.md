# Room is what the system or the user says

## The problem

NFS and Lustre tell no user's or group's quota. Release 0.8.2 [learned of one from refused writes](refused-writes.md), and wrote filler so that a refusal came in time.
That took six files and a flag in every layer, and still had three bugs: the filler stopped the user's other runs ([1309](bugs/1309-filler-stops-the-users-other-run.md)), other files could outgrow it
([810](bugs/810-a-large-quota-stops-a-run.md)), and a branch needed more than the manual said ([814](bugs/814-a-learning-branch-needs-more-room.md)). The manual's table had nine rows, from which users had to compute their request.

## The rule

A run goes by the lesser of what the system tells and what `--disk-budget` leaves. A refused write stops it. `plan` prints the number.

The budget is of a folder, since that is all that a run can measure: on a shared one for all machines together, and on several disks for each. It is a common option, since the machines that share a folder must agree.
A size needs a full unit. `5G` is refused, because it means 10^9 bytes to some programs and 2^30 to others, and so is less than 1 MB, which is a forgotten unit.

**What users lose.** A run no longer survives a quota that nobody has told it of. A replay whose scratch files do not fit now stops, where it used memory.

**What stays.** The notes `*.apart` and the substitute disks also serve disks that are known to be tight: without the notes, a kill between two substitutes would leave both copies in one rack in silence.
A recovery also still goes past a broken file or folder, with what is left of the class for refusals.

## Keeping within the budget

Many processes write into one folder, and measuring it takes a request for each file.

| Way | Outcome |
| --- | --- |
| Each process measures before each write, or for each small lease | Not built. It is strict, but with a thousand processes a save would take about 10^8 requests. |
| The leader measures before a save, and grants room; a process that outgrows its grant measures again | Built first. Four processes with a large tail of samples measured at once, and each took the same last room: 45.8 MB in a budget of 44. |
| The same, but a grant is a limit during the save | Chosen. The grants add up to what is left, so no race can pass it. |

Each process asks for its checkpoint, its link, its tail of the record, and for its copies at the sizes that their owners state ([1445](bugs/1445-no-room-for-a-small-process-copies.md)). The leader also gets half of what nobody has asked for, and all of it between saves, when only the record grows.
Spare room is divided in proportion to what was asked, so a process that asks for far too little stops the run although the folder has room.

A recovery cannot tell what each process will write, and its leader frees room that the others need. Until the record is restored only the leader writes much, and measures as it goes.
Then each of n processes gets a *lease* of the free room divided by 16 n. It measures again when that is spent, and leaves room for the leases of all others. So no race can pass the budget.
That may leave a sixteenth of the free room unused, and takes up to 16 measurements a process where the recovery fills the folder. Larger allowances that nobody left room for took about a quarter of that number, by calculation, but [passed the budget](bugs/2631-a-recovery-writes-beyond-the-budget.md).

## Uneven shares

`--shares auto` makes some disks hold more. A run knows its room, but not the rate for which that was planned, so it cannot tell how much of it the record will take.

| Way | Outcome |
| --- | --- |
| Shares may take all that equal states and a record of 5 Hz leave | Not built. A run that was planned for 20 Hz would spend its record's room. |
| `plan` adds the room of the largest possible share | Not built. It is true, but asks up to 1.9 times the states' room of everyone. |
| No uneven shares under a budget | Not built. It would end balancing on shared file systems, where shares cost no room. |
| Shares get half of what equal states leave, and 3% in any case. `plan` calls the same `ShareLimit`, and prints the least room that holds what it allows. | Chosen. The number grows by 3% of the states, or by about the record's size if that is more, but never by more than 90% of the states. |

So a run in just the planned room with a small record balances little: among 64 machines it can still relieve two, but among three it cannot. Give more room for more.
Shares get less where [single neurons have much of the weights](bugs/2840-shares-move-a-whole-read-out-neuron.md), and in [a budget with kept steps](bugs/2842-a-run-in-legs-outgrows-the-plan.md).
The smallest disk limits all machines, since it may get the copies of any. With two disks, each holds everything, and shares cost no room.

The saver still has its own count, in `FormChoice::find_room`. It chooses forms by the room that is left at each save, and the drawn runs of `tests/cli/disks/test_planned_room.py` assert that the plan suffices for it.

## The number

`disk_need.cpp` adds up the forms that the options allow, at their worst moment, with a tenth more. Peaks were measured at every write, by the tests' mock quota:

| Run, for 180 ms at 20 Hz | Planned, MB | Peak, MB |
| --- | ---: | ---: |
| Static, with 65 MB of samples | 242 | 142 |
| Whole checkpoints on four disks | 21.7 | 18.1 |
| `auto` with 20 MB of weights | 119 | 60 |
| Bases | 56.7 | 16.2 |
| Slices on one disk | 30.6 | 20.5 |
| The same, with three sources | 40.4 | 26.8 |
| The same, with 25,000 neurons of few synapses | 129 | 42 |
| Slices in a folder of two machines | 34.0 | 24.4 |
| Slices on two disks, and on four | 16.5, 14.6 | 10.3, 10.2 |
| A branch on one disk, and on four | 66.8, 22.4 | 50.7, 16.7 |

The large gaps are for what these short runs do not reach: spike histories of two seconds, a whole checkpoint between bases, and the change from whole checkpoints to slices.

Our first formula allowed 8 MB for the record's tail in a checkpoint. On several machines, a save does not wait for the record, and each process may hold that much. A run then stopped in its planned room.

With `--weights-every auto` and large weights, a run that knows of no limit takes wider links where its disk is fast. So the number is enough there only as a budget, or as a quota that the system tells.
