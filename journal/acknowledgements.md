# Acknowledging an interval

An interval is done when every process has received it. A process can learn that from the next interval's frames,
or from a round of its own after each exchange (`bench_bare_exchange --ack-round`). Median µs for an interval, on a
partly busy 32-core machine:

| Run | With the next frame (chosen) | Separate round |
| --- | ---: | ---: |
| 16 processes, shared memory, 1 spike each | 18 | 32 |
| 16 processes, loopback TCP, 117 spikes each | 221 | 518 |
| 64 processes, loopback TCP, 117 spikes each | 1,823 | 2,856 |

The round sends as many messages as the exchange, and messages are the cost. It would only let `done_step` be one
interval further on, and no promise needs that.

## Sending again

Fragments are acknowledged the same way, in the header of whatever goes back. The usual timer that resends
unacknowledged data does not fit: an interval may take longer than any sensible timer, and a paused peer would get
its socket filled with copies. So the timer only asks, in 43 bytes, and data goes again when the answer reports a gap
or the link was replaced.

## Checkpoint data on the same link

A window of 512 KiB was meant to be all that spike frames wait for. Measured with `--bulk` and 30 ms of computing
between exchanges, they waited 1.4 to 2.7 ms on average, beside 600 to 850 MB/s. The wait was for the lock: the
sending task took it again before the main task had woken. With a fair lock it is 0.5 to 1.0 ms, beside 530 to
580 MB/s. Without bulk data an exchange takes 0.08 ms.
