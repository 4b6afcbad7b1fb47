# 0.10.0 on 64 machines

A model that had not written the code made these runs. [Halving the full-size run](halving-the-full-size-run.md) follows from them.

## The questions

One machine cannot answer these: the network needs 1.3 TB of memory, and the waiting comes from machines and links that differ.

1. Where does the released code's time go at full size? The journal's last table has no trace, and no bare exchange of the same machines.
2. Does a run of that width outlast a destroyed machine, with etcd as its witness, and with a second fault during the recovery?
3. Do 1,000 launchers start, save and evict over a real network?

`ffadc6da` ran on 65 virtual machines of 8 cores (AMD EPYC, AVX-512), with etcd 3.4 on a further one. **Each figure is one run.** The machines talk through tunnels that use their own cores, and their hosts have other tenants.

## 1. Where the time goes

The model is `areas.py 80 --learning`, with the seed 7719: 10M neurons, and 1.08 billion deliveries an interval.

**The limit.** Each machine must read and write 13.6 bytes for each of 16.9 million deliveries. The median machine streamed 47 GB/s (28 to 81), which gives **4.9 ms an interval, or 2.3 core-ns an event**.
This network has a higher floor: `bench_bare_exchange` with frames of the run's size took 18.0 ms in the mean (16.7 in the median, 41 at the 99th percentile), and 36.8 in another run. Direct routing took 20.9, and empty frames 14.6. So a design that exchanges in every interval is unlikely to get below **8.5 core-ns** here.

Three figures are those of half, 90% and the last of the machines.

| | Default options | No checkpoints, equal shares |
| --- | --- | --- |
| Model time, and its wall time | 1,500 ms in 113 s | 450 ms in 27.2 s |
| Core-ns an event; times the limit; times the floor | **53.6**; 23; 6.3 | 44.2; 19; 5.0 |
| An interval: the median, the slowest 1%, the slowest | 96 ms, 304 ms, 4.5 s | 88 ms, 188 ms, 247 ms |
| Building, s | 12.4, 14.5, 19.1 | 10.5, 12.3, 15.9 |
| Computing, s | 27.3, 39.8, **64.2** | 7.4, 10.0, **19.8** |
| Packing and sending, s | 0.7, 1.3, 2.2 | 0.2, 0.3, 0.6 |
| Waiting for other machines, s | 68.7, 73.7, 75.4 | 19.5, 20.9, 22.0 |
| Held up by saving, s | 14.2, 14.6, 15.3 | 0 |
| The last save, s | 3.4 | 0.3 |
| Ms into an interval at which a machine begins to send (the last 300 and 200 intervals) | 34, 58, **111** | 18, 34, **82** |
| Ms at which it has all spikes | 121, 127, 136 | 91, 96, 103 |
| Until 90% have begun to send | 73% computing, 27% waiting for spikes | The same |
| The median machine's cores, over the whole command | 28% in programs, 9% in the kernel, 61% idle, under 0.1% waiting for a disk | 30%, 9%, 59%, 0% |
| Stolen by the host, % | 0.8, 12, 31 | 0.9, 7.5, 36 |
| Written and sent by the median machine | 4.3 GB, 1.2 GB | 2 MB, 47 MB |

`--routing direct` took 26.9 s where the second column took 27.2, with equal digests of record and weights. The first column's run had the same spikes up to 450 ms.

**It is the tail.** All machines had the same work. Four of them were last in 76 to 89% of the intervals. Their hosts took 13 to 36% of their time, and a delivery took them 1.9 to 2.7 times as long. Three of the four were the same in both runs. The default run moved nothing, since its 113 s could hardly repay a move.
After the last machine had begun to send, the median one had all spikes within 10 ms.

These are calculated from the second column's trace. They are the mean over the intervals of the slowest machine's time from having all spikes to sending, to which the 10 ms come:

| | Ms |
| --- | ---: |
| As it ran | 81 |
| Leaving out the 4, 8 or 16 slowest machines, without giving their work to others | 50, 42, 31 |
| Every machine scaled to one mean, as by perfect fixed shares | 38 |
| The mean machine | 21 |

So perfect shares would gain about 1.9 times. What is then left is noise from one interval to the next, which only slack can absorb. In this model 55% of the synapses have a delay of two intervals or more. The 29% from other areas already wait until after the sending, and the 26% within an area do not.
Saving costs more than its own row: in the default run's last 300 intervals the median machine took 34 ms to send, and without saving 18.

## 2. A longer run, with faults

`areas.py 48 --learning` (6M neurons; the disks are too small for more) ran with `--evict-after 20 --spares 1`, and otherwise default options. It began at a real-time factor of 65.

**The run's own tuning then stopped it again and again** (bugs 2638 and 2639). In its first 255 s it did 1,137 ms, which is a factor of 224.

| Seconds after the first step | What happened |
| ---: | --- |
| 21 | The first move began. Its copy held everyone up for 9 s, and the run went on after 41 s, 140 ms further. |
| 83 | The second began, 21 s after the first had ended, and took 33 s for 3 ms of model time. |
| 116 to 235 | **Four more stops, each 3 ms of model time after the last,** of 21 to 52 s each. In them, a few ranks at a time took back a core that they had left at the start. Every such rank stops all 64 machines. |
| 256 | The third move began. |

The cores had been busy at the start because the test of part 3 had just ended. 23 ranks left one or two.

During the third move a machine was destroyed with its disk. The others evicted it after 23 s, and took the spare in. 31 s later, a rank of another machine was killed during the replay. The run went on **97 s after the eviction**, from a later step than the last reported one.
It had simulated for only about 80 s, so it had few slices, and an older run would take longer.

A fourth move began 24 s after that. It had not ended 100 s later, and meanwhile the factor was about 100, and the run put saving at 23% of its time. SIGUSR1 then took 29 s to stop it. All 64 machines exited with 3, and `verify` agreed on 48 neurons. No undisturbed run was made to compare digests.

## 3. A thousand launchers

1,008 launchers ran `areas.py 16 --scale 0.05 --learning`, 16 on each of 63 machines, with `--evict-after 20 --spares 16 --timeout 120`. They started in 16 s, simulated and saved. During the last save, the 16 launchers of one machine were killed.

**The run never recovered** (bugs 2633 to 2636), and was ended by hand after 170 s.

- It named three healthy machines beside the dead one, and after 30 s it evicted a launcher of one of those. It never evicted the dead ones.
- Five machines, which had the leader and the ends of the supposed cuts, then each opened 0.8 to 2.5 million TCP connections, and a usual one 160,000. The first machine had 30,000 sockets, and 2.8 million repeated SYNs.
- That cut them off. The leader heard nobody, others took the lead, and a second healthy launcher was evicted. The links of those machines took almost two minutes to drain after all programs had ended.

Sixteen launchers shared each link, so a real machine would carry a sixteenth of that, or about 800 attempts a second. The cause is in the design all the same: whoever hears no answer calls more, and hangs up on calls that are only slow.

## 4. The same slowness on one machine

Six loopback machines of four cores ran `areas.py 12 --scale 0.1 --learning` for 150 s. With one of them stopped for 6 ms in every 10, the run moved once, and did 0.78 of a calm run's steps, where the ideal is 0.9. So a move pays among few machines on a fast network, if the slow one stays the same.
