# What the fixes of 0.8.2 cost

0.7.1 and `ac637a7b` ran in turns on 32 otherwise idle cores of an AMD EPYC. So the table has the cost of all fixes from 0.8.0 on.

| Wall seconds for | 0.7.1 | With the fixes |
| --- | --- | --- |
| `bench/suite/suite.py --repeats 1 --scale 0.2 --core-s 12 --seed 83` | 17.37, 17.36, 16.68 | 18.13, 17.17, 17.74 |
| 600 ms of `hpc_56k` on 4 × 8 threads, with `--checkpoint-every 100 --weights-every 4checkpoints` | 8.25, 4.93, 4.98 | 5.63, 5.14, 5.35 |
| Resuming that run for 3 ms | 3.04, 3.01, 3.00 | 3.40, 3.18, 3.25 |
| A script's 2,000 turns of one `set`, 1 ms and one reading | 1.62, 1.65, 1.59 | 1.77, 1.59, 1.79 |
| The same with `--out` | 1.69, 1.58, 1.59 | 2.88, 2.84, 2.90 |

By the medians, the suite takes 2% longer, and its worst model is `many_areas`, with 5%. The learning run, its recovery and the loop take 7 to 9% longer, and a kept script's loop 1.8 times as long.
The learning run had the same record and weights in all six. The checksum of a kept script's changes came after these runs, and so did the fixes of bug 1103 and of most bugs from 1132 on.

## Not timed

- A run that stores weights holds the room of three brief checkpoints and some of its record. On one disk, its first whole checkpoint writes as much twice more.
- With slices and `--evict-after`, four machines need 5 times a machine's weights in place of 4.3. After an eviction there may be a third copy of slices and brief checkpoints, and the disks beside several evicted neighbours hold more. [The design](where-copies-lie.md) shows why.
- On several disks with a secret, each epoch of the library has three more syncs and three small collectives. The program writes a small note to `/dev/shm` at each save.
- A script's rank 0 reads the model once more in each epoch, and the nodes of an MPI job on local disks twice more.
- Each epoch starts with one more collective. A script's `get()` without keys starts the program once for each random parameter of a `Create`.
- A lasting disk error ends a script's call 10 s later.
- A job whose first node does not see its model runs one more short step. Each job has up to two idle steps, which call `squeue` every 30 s.

## Formats and protocol

The format is still 5, with further fields, and `known_mistakes` is 3. `run.json` may have `host_list`, and `saved-with.toml` `follows_names`. `unsent-changes-STEP` begins with a checksum.
An application's `record/` may have `meeting*.joined`, and a live run's `checkpoints/bases` `roomN.tmp`. A link's folder may have empty `partP-disksN.apart`, and `checkpoints` a folder `spare-bases`. The protocol is 9.
