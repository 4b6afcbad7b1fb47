# The independent check

The parts' own tests share the code's assumptions. `tests/promises` was written from the documents and the program's
behaviour alone: recorders log what each machine's user sees under faults, and a checker judges the merged histories.

## Choices

- **No end in sight.** A small model can finish before the first fault, or crawl on a loaded computer. So the run has a
  far end, is stopped by a signal after the last fault, and is resumed with an end just beyond. The reference is computed
  last, for that length.
- **The folder as the witness for `done_step`.** The first bound used the paused process's own status, and failed at once
  on honest runs: status is refreshed every 0.1 s, so it lags by many intervals. A process cannot have sent spikes from
  beyond a checkpoint that it has not begun, so its part files give a bound that rests on no status. On a real history
  with a checkpoint in each interval, it rejected `done_step` raised by two intervals, but not by one.
- **Power loss on one computer.** Each machine gets an ext4 image that is shut down without flushing. All machines lose
  power together, since otherwise the second copy hides a missing sync. With `fsync` replaced by a no-op through
  `LD_PRELOAD`, the first such loss broke four checks.

## What it found

| Finding | Outcome |
| --- | --- |
| Under MPI, a pause past the timeout ended the job 5 to 7 s late, in silence, and `status` briefly named every rank | Fixed |
| After a one-way cut among 16 machines, some still lacked missing ranks in `waiting_for` at 2.0 to 2.4 s (3 of 8 cuts) | Fixed: fewer rounds of probing, for up to 64 ranks |
| Nothing told the user at which step a recovery began | Each now prints "going on from step N" |
| With `--checkpoint-every never`, `resume` with an earlier end cut a finished record short, and exited with 0 | Fixed: refused with 2 |

Two alarms were the check's own. A report's `first_step` belongs to the oldest of the commands that end together, not to
each machine's. And in several cuts every machine named every rank: the packet filter told callers apart by connection
tracking, which can keep an old caller when a port is used again, so one link probably survived. With a filter that notes
the caller at each SYN, the same program no longer did so in 16 cuts.

## On one computer

These "machines" were folders, ports and ext4 images on one loaded 32-core computer. The runs below came after the fixes,
with `--long --privileged`, and broke no promise. The kills and crashes include those in a recovery and in the final save.

| Run | Kills | Crashes | Pauses | Power losses | Cuts: two-way, one-way, one link | Disks: empty, old, damaged |
| --- | ---: | ---: | ---: | ---: | --- | --- |
| 16 machines, 37 processes, routed (4 runs) | 37 | 91 | 22 | 10 | 15, 9, 7 | 6, 3, 11 |
| 16 machines, 37 processes, direct | 14 | 22 | 9 | 4 | 6, 2, 2 | 4, 2, 2 |
| One machine, 4 processes | 20 | 9 | 15 | 3 | | |
| Open MPI, 3 processes | 3 | 5 | 6 | 3 | | |

One routed run had a burst every 5 ms; 9 of its 14 lasting faults stopped the run at a burst.

Tried once each by hand, with the reference's record as the result: a full disk, two disks lost, damage on the only disk,
more and fewer machines, shared and partly shared folders, swapped disks, and a longer `--duration`. A disk from another
run and an edited model were refused with status 2.

From a kill to simulating again, with 4 processes of 3 threads, three kills each, beside other work:

| Model | Building | Kill to `running` | Load average on 32 cores |
| --- | ---: | ---: | ---: |
| `cortex_62k` | 3.3 s | 1.2 to 1.6 s | 55 to 80 |
| `cortex_62k_stdp` | 3.2 s | 4.2 to 6.2 s | about 80 |
| `cortex_62k_stdp`, again | 3.3 s | 2.3 to 2.7 s | 45 to 60 |
