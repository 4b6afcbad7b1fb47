# What status 0 rests on

## The problem

Fault injection gave no wrong spike, but seven ways to a false success or a blocked run. In each, a command believed a
small file that nothing checked: the report, `run.json`, a mark's name, or a process's status file.

| Seen | Believed |
| --- | --- |
| A lone `resume`, and `spikes`, exited with 0 beside a lost record | The report |
| The same on an old disk, while the others held a longer run | The report, after a fifth of the timeout |
| A segment damaged during a run, and status 0 | That what was once synced is still there |
| One bit of `run.json` ended three machines at a third of the duration | The first machine's manifest |
| One digit of a mark's name blocked all machines | The name |
| Extending a `never` run hid its record | That the record ends where the state does |
| `status` showed lost steps, and went back after a power loss | The highest of the mark, unsynced status files and a neighbour's word |

## What was chosen

Every file that decides something has a checksum, and each fact has one source. The saved step is the mark's.

| Question | Options | Why |
| --- | --- | --- |
| Where a mark's check goes | In the name; **in the content, with the name as a second copy** | Release 0.2.1 would not see a mark with a new name, and would call the folder damaged instead of newer. Old marks are just marks whose content does not count. |
| A mark shows before it is synced | Write it in two steps; **let the reader sync the folder** | Any second step shows before its own sync, too. A mark that stands alone is known to be synced, so readers rarely pay. |
| A lone `resume` of a finished run | Wait the whole timeout, then 0; **0 only if the command names the duration** | A current disk and an old one are the same bytes. No wait tells them apart. |
| Damage during a run | Read old segments now and then; **read all at the end, beside the final save** | Reading in between costs more, and still misses what comes after the last pass. |
| `weights` without a checkpoint of the end | An older one, with a note; **status 2** | Scripts do not read notes. |

## Wrong guesses

The check at the end first stopped the final save as soon as it found damage. The run then simulated everything since its
last checkpoint again, and with `never` all of it, though the second machine had a good copy. Now the save completes first.

A reader takes checkpoints without a mark for damage. One seed in 3,000 of the fault simulation showed that a process could
make a checkpoint's folder on an emptied disk before its machine's first process had written the mark. A barrier now orders them.
