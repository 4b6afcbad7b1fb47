# Saving spikes in place of weights

Since 0.7.0, [slices](weights-in-slices.md) take the place of automatic bases.

## The problem

`hpc_4m` has 230 GB of learned weights, 7.2 GB on each of 32 machines. Its only run had a real-time factor of 70 before its first
save and 171 with it. That save was uncommitted after 130 s, and the final one took 244 s.

All figures below are from a 32-vCPU Zen 5 that other builds kept at a load of 20 to 45. Its times vary by a factor of two; bytes and
counts do not.

## The plain faults

A ring of copies moved one chunk for each trip over a link: a process awaited a receipt before it took the next chunk. Now it takes
chunks half a window late and receipts a whole window late. With `bench_checkpoint --processes 3 --machines 3 --sources 3072
--item-bytes 65536 --intervals 10 --delay 10`, the final save of 64 MiB a process fell from 5.6 s (three times) to 0.63, 0.63 and 0.46 s.
The checkpoint channel's window of 512 KiB became 4 MiB in the same commit, and the two were not timed apart.

An automatic checkpoint that is still being copied at the end is given up. The cadence now takes a checkpoint's cost from the steps
that the simulation did not make meanwhile.

## Where the log goes

| Option | Verdict |
| --- | --- |
| The record, with unrecorded spikes hidden from its readers | No new bytes for `hpc_4m`. But a segment's content would depend on whether its epoch logged. An older segment without the hidden spikes can run ahead of the checkpoint, and be restored under a later epoch. Not built. |
| A second archive beside the record | It needs its own keepers, tails, survey and repair, and two machines would feed every replay. Not built. |
| Each source's spikes in its own item | **Chosen.** Copies, checks, other layouts and evictions need no new code, and the log is already sorted by source. |

The price is that every checkpoint repeats the log: 2 bytes a spike, or 3% of `hpc_4m`'s weights after 100 s at 10 Hz. So a whole
checkpoint begins it anew at a sixteenth.

## Whole, brief, or a base

`hpc_56k` for 3 s on four machines of two workers, which shared one disk, once each. The record and the weights' digest were equal.

| | Simulating, s | Of that held up | Longest unsaved | Final save | Bytes of a checkpoint |
| --- | ---: | ---: | ---: | ---: | ---: |
| No checkpoints | 29.5 | | | 0.04 | |
| Brief | 28.9 | 0.08 | 9.2 | 0.06 | 22 MB |
| Whole | 25.4 | 1.19 | 27.9 | 11.5 | 3,259 MB |

Whole checkpoints win after a fault, since there is nothing to replay. So each form is used where it wins: whole ones while they cost
under 3% at the usual pace, and otherwise brief ones with the weights written for 2% of the time.

**A wrong guess** was that those weights should always stay local. Such a base is of no use after the very fault that several disks are
for, and on a small network a replay is hardly quicker than the run. So they go into a whole checkpoint if that is saved within 10 s.

`bench/replay/long_run.toml` on four workers, stopped and resumed:

| Resumed after | Replayed | Took |
| --- | ---: | ---: |
| 25 s of model time | 1.1 s | 1.3 s |
| 50 s | 26.1 s | 15.9 s |
| 100 s | 10.6 s | 6.0 s |
| 100 s, with its base removed | 100 s | 78 s |

## A base counts only if it is whole

If one part is lost, all processes replay from the anchor. The others would wait for that one anyway, and a row's source trace at the
base's step may have been on the lost disk.

**Spreading the lost share** over the other machines was not built. Early in a run nobody has a base, so all are busy with their own
replay. And the result must cross the network: 7.2 GB into one machine, where its own replay of 1 s is estimated at 5 to 10 s. It would pay
late in a long run whose weights are too large to copy. `RowReplayer` can compute any target's weights, so it would need only the transfer.

## The replay

This is the replay up to 0.6.0. [Gathering and replaying weights](gathering-and-replaying.md) has the one that replaced it.

The simulation takes a spike through many synapses. The replay takes a synapse through many spikes, one synapse in each lane. In each
turn a lane passes the earlier of its two neurons' next spikes, and one exponential serves both kinds of turn. Synapses are grouped by
their number of turns. `bench_replay`, in core-ns a delivery, as the least and the mean median of eight turns:

| Design | 2,000 targets | 100,000, as in `hpc_4m` |
| --- | ---: | ---: |
| Both gaps loaded in each turn, and batches sorted by turns (`28fdb3d`) | 5.6, 7.5 | 13.9, 26.7 |
| One gap loaded, groups that fill as rows come, and targets' gaps asked for ahead | 5.0, 7.4 | 9.3, 13.8 |
| That on huge pages, with all of a target's lines asked for (`9a0536e`) | 6.1, 8.3 | 7.6, 10.8 |
| Three short loops a turn over 64 lanes: **chosen** | 5.1, 8.2 | 6.7, 11.8 |
| That with synapses queued by tile of 2,048 targets (`d2611c7`) | | 9.1, 14.0; with sorted rows 8.3, 12.0 |

The rows come from several such comparisons, so differences under a fifth mean nothing.

**The guess was 3 ns, and it was wrong.** The arithmetic is the simulation's own and must keep its bits, and merging two trains in each lane
takes half of the kernel's time. What the replay saves is the trip to memory for each delivery, the input, the neurons and the waiting.

| Network | The run | Its replay |
| --- | ---: | ---: |
| `long_run.toml`, 5 s, twice | 3.8, 3.7 s | 3.0, 2.8 s |
| `hpc_56k` on four machines, 1.9 s, after a lost disk | About 19 s | 10.6 s |

The gain should be largest in the users' shape, where a learning delivery costs the run 30 core-ns.

Not built: a depression and a potentiation in each turn, each masked. By a count of instructions it saves a fifth.

## Branches

The origin's spikes are replayed with the origin's parameters, and stored as a whole checkpoint before the branch loads it. The branch's
next checkpoint is whole too. Otherwise its log would start from items that a branch of the branch could not interpret.

## The fault simulation

At first two of six planted bugs were missed in 3,000 seeds. Faults rarely struck during a replay, because none was armed so soon after
the last. And an anchor that stayed on one disk needed two lost disks in a row to show. Now a replay draws faults, and each recovery is checked
for its anchor.

## The rules of 0.4.0

| `--weights-every` | Checkpoints | Bases |
| --- | --- | --- |
| `auto` | Whole if no process has 16 MB of learned weights, or while a whole one costs at most 0.27 s. Until that is measured, it counts as 2 s a GB. Otherwise brief. | So that they take about 2% of the time, and after a replay that took longer than two of them. On several disks, a whole checkpoint takes a base's place while it is saved within 10 s. Until that is measured, it counts as 10 s a GB. |
| a model time | Brief | With the first periodic checkpoint at or after each multiple of it at which the base before is synced |
| `checkpoint` | Whole | None |

Whatever the option says, these are whole: a stop with `--checkpoint-every never`; a branch's checkpoint of its first step,
and the next; and a periodic one when the logged spikes have grown to a sixteenth of the weights and to 1 MB a process. If
an anchor is not on two disks, or is of another layout, the recovery stores the brief checkpoint anew as a whole one.
A run that ends while a base or a later anchor is being stored waits for it.
