# Faults on real machines

## The question

What do a destroyed machine, a killed rank and saving cost at the target's load for each core, and which part of a recovery takes that time?
One machine cannot hold that load: eight machines of eight cores have 50 GB of learned weights, and their disks, links and cores must not be each other's.

## The set-up

Eight virtual machines of eight cores (AMD EPYC) ran `bench/whole_runs/areas.py 7 --learning`, with 6.3 GB of learned weights each, disks of 24 GB, and links of 100 to 150 MB/s.
The witness was a folder on MooseFS, which a ninth machine served and all mounted by FUSE. It was the first witness on a network file system, and needed no change.

```sh
bench/shares/faults.py areas.toml --fault eviction --fault-at 22000 --duration 28000 --hosts ... -- --witness SHARED
```

## 0.9.0, once

| Seconds after the fault | What happened |
| ---: | --- |
| 6 | The machine was evicted. |
| 16 | All had built their networks. |
| 42 | Until here the cores were nearly idle, and waited for the first slices. |
| 89 | The last slices had come. Three holders had sent 7 to 9 GB each, and all together 27.6 GB. |
| 140 | The replay of 13 s of model time had ended. |
| 151 | The run was where it had been, **145 s after the eviction**. |

The run put saving at 4.8% of its time. These disks had no room for fresh slices. `faults.py` itself printed 47 s, because it took an earlier move for the recovery.

That move shows the other cost. The first machine's host took 70% of its time from the start, and the real-time factor was about 100. The run moved neurons after 88 s of simulating, and stood still for 54 s. Its factor was then 20.
That machine's share fell to 0.08. It was robbed no more in the next seven minutes, and yet got nothing back.

## Sixty-four machines

Does the whole network of 10M neurons outlast a destroyed machine, with a spare in its place, and give an undisturbed run's digests? And how much of its time does saving take, now that brief checkpoints are small?
Many launchers on one machine cannot tell: the network needs 1.3 TB of memory, and a destroyed machine falls silent without closing its connections.
