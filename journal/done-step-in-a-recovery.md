# One done step while a recovery is held up

## The problem

The independent check paused one rank and killed another. With `auto` checkpoints, five machines then showed different done
steps in 12 of 12 tries, such as 59,865 against 0, until the paused rank returned. No record was affected, but promise 4 was.

The fault simulation could not see it. It asks the library, where all have a done step of 0 in a recovery. The differences
arose above that, in `status`, in three ways:

- The paused rank's file still held its step from before the rollback, and the highest step counted.
- The others fell back to the last save that they knew of, and a machine can be one save behind another.
- A folder's mark can be ahead of all its ranks, which hear of a save only between two intervals.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Keep the old done step until the recovery has chosen its start | It would need a step that crosses epochs but still goes back. A new command, with no old step, would still show each machine's own save. |
| Spread the highest `last_saved_step` itself | A machine would report a save that is not marked on its disk, and its figure would go back after a power loss. |
| Spread the highest saved step, and use it only for `done_step` | Chosen. It never falls, so it needs no epoch. It costs 4 bytes a probe, and one rank of each machine lists its marks while the run is held up. |

An absent rank's step no longer counts once another rank of its folder has written. The same experiment then gave 0 of 12, both
with `auto` and with a save in each interval.

## A restarted rank behind a paused leader

The next check paused a machine's first rank and killed its second: 8 of 8 direct tries failed. Only a neighbour could replace a
member of the present epoch, and the new process's only neighbour was the paused one. So nobody answered it, it named everybody,
and no recovery began. Now any peer accepts a process that has never joined, is no older than the holder, and repeats the holder's
number. That peer proposes no epoch and dismisses nobody: the new process ends the epoch itself once it is heard, and a holder
that still lives gets its place back as a member.

## Healthy ranks behind a paused leader

A wider survey of real runs, 120 overlaps on 15 to 75 processes, had two misses, both with 14 ranks a machine. They needed no
second fault, and 0.2.0 has them too: while a leader is paused, other machines name its healthy ranks on and off. The tests had
stopped at the first agreement. Those ranks pass words on along a ring, and a word faded after 1.5 s, before its renewal came.

In virtual time, 11 layouts of 70 to 576 processes each had four pauses of 6 s: one leader, two leaders, and a tenth and a quarter
of all ranks. A miss is a pause in which the names were not right from 2 s on.

| Option | Misses of 44 | Cost |
| --- | ---: | --- |
| As it was | 17 | |
| Witnesses' words last twice as long; three times | 7; 7 | |
| Links at doubling distances around the ring (chosen) | 6 | Up to twice the links for one paused leader |
| Both, with twice | 5 | The same |
| Words on witnesses and on silent ranks last twice as long | 1 | A word whose speaker vanishes lingers twice as long |
| Further links, and only words on silent ranks last twice as long | 5 | Both of these |
| That with the further links; or three times as long | 1; 1 | |

The longer words were chosen first (41e855c), and their cost was taken for harmless. The next check paused a second machine during
a wait: its leader had become a witness, so the ranks behind it were named only after 3.4 s, in 6 of 8 tries. The further links
make nothing later than it was. Five of their misses have 48 or more ranks a machine, with a tenth or more paused. The sixth pauses
both leaders of two machines, so that no rank knows a living one elsewhere. Both kinds are under Limits.

## Wrong guesses

At first an absent rank's step counted only if all ranks were absent. Under Open MPI a paused rank is woken, writes a newer step
and is then killed, so a failed run's done step rose and fell by an interval in 3 of 4 runs.

One start in a survey never came to run, and its logs were gone. Starts side by side failed in the same way because
the check drew ports without reserving them. With reserved ports, 0 of 1,200 did.

The new test twice waited for a line that is not always printed. "The wait is over" needs a wait that was long enough to be
announced, and a restarted rank that begins at step 0 takes that for a first start and does not say "going on from step". It
now asks each machine's `status` whether the run has passed the agreed step.

## What `status` shows in 0.4.0

In a recovery, `done_step` goes back for a moment to the last save that this machine knows of, and then to the one that all go on from.
