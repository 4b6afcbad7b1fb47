# Kept checkpoints, and branches of a live run

## The problem

A run holds its two newest checkpoints. When a network had run away, both lay after the explosion. And `branch` refused a live origin, so each test of what was learned interrupted the job.

## The design

At a kept step, each disk gives the files of that checkpoint, and of all that it builds on, second names in `checkpoints/kept/stepN/`. That takes no time and, until the run removes the first names, no room.
A branch searches that folder before the origin's own.

| Option | For | Against |
| --- | --- | --- |
| **Hard links into a folder for each step** | Retention, recovery and mending know nothing of it. `rm -r` frees one, whatever it shares with others. | Nothing mends a kept checkpoint. |
| Retention spares the kept steps | They could be mended. | Every recovery would survey and copy dozens of chains, against its limit of 120 s. Nobody could tell which links are safe to remove. |
| A whole checkpoint at each kept step | One file for each rank. | At the target's size the simulation would wait for all weights to be written and copied. |
| Links of the record too, so that each is a whole run folder | No change to the branch's search. | Each step would link all earlier segments, and hold on to those that were merged since. |

The links are made before the mark, since nothing could make up for them after it. A recovery may start from a checkpoint that was stored but never marked, so an epoch also keeps its start if that is a kept step.

A live run removes a checkpoint two saves later, which is sooner than a large branch has built its network. So `branch` first keeps the last one itself, in the same way. It does not on several machines,
which would pick different steps, nor under a disk budget, which has no room planned for it. Both take a step that `--keep-every` has kept.

The budget used to credit every removed file. A kept file frees nothing, so a process that may measure the folder now does that instead.

Since then, [recoveries mend the kept steps](every-copy-after-a-recovery.md).

## What is left

- The budget and `plan` count a file once for each of its names. So they overrate checkpoints that are kept so often that they share slices.
- Links that `branch` made stay until the user removes them, also if the command is then refused. Removing them by itself would need a count of the branches that are still loading.
- A script's run keeps none, because its model is known only at its last saved step.
