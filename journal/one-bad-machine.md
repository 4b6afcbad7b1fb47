# One bad machine

## The problem

With `--evict-after`, only silence got a machine evicted. A model that tested 0.5.1 on five machines found four faults that this missed.

| Fault | Before | Now, with `--evict-after 2` |
| --- | --- | --- |
| One disk is full, dead, or gives one EIO | All exited with 3 at once | The others go on after 3.7 to 4.2 s |
| One link is cut, or a machine loses its large packets | All exited at `--timeout` | The others go on after 4.2 to 4.3 s |
| A folder freezes while no save is due | Its machine was evicted, at full speed | It stays |
| The only disk hangs | No word, and no timeout | Named after 5 s, and given up at `--progress-timeout` |

These are single runs of `cortex_small` on one loaded computer.

## How

- **A failing disk.** Its rank ends without telling the others, so the machine is simply a dead one, and can also be mended and resumed in time. It tells them as before
  if they cannot do without it: with one shared disk, or one other machine. A hook at the end of `run()` came too late, since the saver's thread ends the run itself.
- **A cut link.** Each rank names one peer that does not answer it. If all launchers answer and their ranks work, the leader evicts the machine that is named most.
- **A stalled status file.** The thread that gave the signs of life also wrote the file. Another thread now does, which exists only while it writes, because a launcher forks.
- **A hung disk.** A standstill alone could be a long interval, so each rank times its own calls to the disk.

A machine that is paused for 1.5 s at a time, or loses a tenth of its packets, still stays and slows the run down. On a frozen file system the
processes say that they give up, but the kernel lets them end only after the thaw.
