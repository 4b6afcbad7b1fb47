# What the fixes of 0.8.0 cost

## Time

`bench/suite/suite.py --repeats 1 --scale 0.2 --core-s 12 --seed 83` ran on 32 otherwise idle cores of an AMD EPYC, three times for each of 0.7.1 and `d0bc0cb8`, in turns.
The table has the geometric mean of `simulate_s` over the 13 models.

| Turn | 0.7.1 | With the fixes |
| ---: | ---: | ---: |
| 1 | 1.07 s | 0.98 s |
| 2 | 0.88 s | 0.81 s |
| 3 | 0.84 s | 0.85 s |

The difference lies within the noise. By the medians, the worst model was `many_areas`, with 1.08 of the time, and its own runs varied by 1.4. Each model's record digest began with the same five digits in all six runs.
These are short runs of small models.

The same suite ran again for `8d5fb2a6`, with further work, on the same kind of machine and in the same turns. By the medians, the suite's worst model was `wide_learning`, with 1.04 of the time.

| Wall seconds for | 0.7.1 | With the fixes |
| --- | --- | --- |
| 600 ms of `hpc_56k` on 4 × 8 threads, with `--checkpoint-every 100 --weights-every 4checkpoints` | 9.02, 5.29, 5.59 | 5.75, 5.82, 5.67 |
| Resuming that run for 3 ms | 3.40, 3.15, 3.28 | 3.57, 3.64, 3.44 |
| A script's 2,000 turns of one `set`, 1 ms and one reading | 2.02, 1.82, 1.80 | 1.96, 2.10, 2.01 |
| The same with `--out` | 2.01, 1.97, 1.81 | 3.08, 3.09, 2.93 |

So a recovery and a script's loop take a tenth longer, and a kept script's loop half as long again. The learning run had the same record and weights in all six.
With `--out`, a loop with 40 `set`s in each turn takes about 40 times as long as without, by one run on a busy machine.

On a busy machine, [wider sums](range-of-the-sums.md) cost 9% with static weights that are uniform from 0, and 28% with a `Wmax` of 1e9 above weights near 0.5.
A script's `set` of two checked parameters takes 50 µs in place of 27.

## Disk, traffic and waiting

None of these was timed.

- From four disks on, the record and checkpoints without slices have a third copy. Such a checkpoint is sent twice, and takes half as much room again.
- An eviction or a new list can move the record and about half of the slices.
- A finished run reads its last checkpoint once more. A script's changes are written twice, and each start rewrites their copies.
- To replace half of the disks or more needs [a new secret](replaced-machines.md). Two lost disks of four used to heal by themselves. Each machine syncs `machine-N.json` in each epoch.
- A save of more than 15 s slows a learning run down: it simulates for 15 s in the time of each save. The first overflow of a learning model's sums repeats the steps since the last checkpoint.
- With `--out`, a script [writes down its changes](parting-edit.md) at once. That file has the times, which were measured.
- An end of a cut link is evicted after 3 s at the earliest.
- Until an old run is resumed, each command [judges it anew](one-judgement.md).
- A SONATA report and a plot read the samples twice. Conductances with a `tau_syn` below two steps take more spans.

## Formats and protocol

The format is still 5, with further fields. `run.json` has `judged_for`, and may have `quirks`, `script_end`, `scripts_gains`, `used_secrets`, `barred_secrets` and `origins_place`. A model has `copy_id`, and may have `from_script`, `quirks` and `gain.script`.
`saved-with.toml` may have `past_ranges`, and `machine-N.json` has `secret`, `folder`, `joined`, `tried`, `earlier` and `evicted`. A mark may have further bytes, and a kept run a file `unsent-changes-STEP`. A script's checkpoint has two more totals. One disk keeps its copies in folders of their own.
The protocol is 7, and its handshake compares the release.
