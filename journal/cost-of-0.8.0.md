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
These are short runs of small models. A learning run with slices, a recovery and a script's loop were not timed.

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

The format is still 5, with further fields. `run.json` has `judged_for`, and may have `quirks`, `script_end`, `scripts_gains`, `used_secrets` and `origins_place`. A model has `copy_id`, and may have `from_script`, `quirks` and `gain.script`.
`saved-with.toml` may have `past_ranges`, and `machine-N.json` has `secret`, `folder`, `joined`, `tried`, `earlier` and `evicted`. A mark may have one more byte. A script's checkpoint has two more totals. One disk keeps its copies in folders of their own.
The protocol is 7, and its handshake compares the release.
