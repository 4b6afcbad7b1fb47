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

## With shortcuts, small brief checkpoints and live moves

`5cfd36f9` ran on two new groups of eight Zen 5 machines. Each row is one run. In the second group, one or two machines always lost up to 55% of their time to their hosts.

| Case | Group | Result | Wanted |
| --- | --- | --- | --- |
| A machine and its disk are lost after 465 s | First | **109 s** beyond `--evict-after` | 90 |
| A rank is killed after 465 s, with `--shares equal` | Second | **62 s** | 60 |
| Saving, by the runs' own estimates | Both | **7 to 10%** | 5% |
| One machine is stopped for half of the time | First | After two minutes, the pace was 0.80 of that before, or **0.86 of the ideal** | 0.8 |
| 3 s of model time, with `--shares equal` | Second | A real-time factor of 21.4, and 23.3 with 0.8.2, with equal weights. Saving held them up for 2.2 and 7.2 s. | |

All but the first and last rows had [the mended judge](bugs/1825-an-old-small-loss-hides-a-new-one.md). That build also counted a rank's waits for its own workers as computing. This was dropped afterwards, since only the last rank shows such waits, which could make equal machines take turns at moving.
The digests of the faulted runs were not compared with undisturbed ones here.

**The eviction** sent 17.7 GB, of which three holders sent 5 GB each. The victim had a small share, so that is about 3.6 times its weights. The cores waited for the first slices until 32 s after the eviction. All had come at 56 s, and the replay then took all cores for 45 s more.
It covered 14.6 s of model time, or 290 s of the run. So the cycle is longer than the plan's 120 s allow, and these disks had little room for fresh slices.

**The slow machine** was tried three times. In the first, before the mend, its move began after 105 s. In the second, the calibration had already given it a share of 0.48, although it was as fast as the others, so nothing needed to move.
The third is the table's. Its weights were sent from 21 s on, for 41 s, in which the slowest 1% of intervals took 66 ms and the slowest one 6 s. The run then stood for 19 s.

What these runs showed beside that:

- **The calibration is often wrong on such machines.** It gave shares from 0.48 to 1.38, and the run kept them for minutes. A move that would mend them gains less than the periods' noise.
- **Following stolen time did not pay in the second group.** The robbed machine took 116 s to send its weights, in which the factor rose from 27 to 38. By then another machine was the robbed one.
- `faults.py` adds up all interfaces, so with tunnels it prints three times the bytes that were sent. The figures here are of one interface, which `--interface` now selects.

## Sixty-four machines

Does the whole network of 10M neurons outlast a destroyed machine, with a spare in its place, and give an undisturbed run's digests? And how much of its time does saving take, now that brief checkpoints are small?
Many launchers on one machine cannot tell: the network needs 1.3 TB of memory, and a destroyed machine falls silent without closing its connections.

`3ab72bce` ran `areas.py 80 --learning` twice for 2,700 ms on 65 machines of eight cores, with `--spares 1 --evict-after 30` and the witness on MooseFS. In the second run, a machine was destroyed with its disk at 2,164 ms.

| Seconds after the fault | What happened |
| ---: | --- |
| 32 | The others evicted it, and took the spare in. |
| 47 | All had built their networks. |
| 72 | The replay had ended, and the run went on from 1,801 ms. |
| About 91 | It was where it had been, by its mean pace afterwards. That is **59 s after the eviction**. |

All 64 remaining machines exited with 0. **Both runs gave the same digests of record and weights.** The run was only 90 s old, so its replay was shorter, and its slices fewer, than in a long one.
[The time table](where-the-time-goes.md#the-third-table-small-brief-checkpoints) has the undisturbed run.

## Three runs of each

The figures above are single runs, and their digests were not compared. Do they hold three times, with an undisturbed run's digests, now that shards are [fetched beside the replay](fetching-beside-the-replay.md) and [nothing is calibrated](balancing.md#the-end-of-the-calibration)?
And does `--recover-within 100` reach the 90 s?

`0a776296` and 0.8.2 ran on nine groups of eight machines at the same time, each once, with the seed 5531 and `--fault-at 22000 --duration 23500`. The victim of an eviction killed its programs and removed its folder.
**All eight runs of `0a776296` gave the same digests of record and weights,** and one of them had no fault.

| Fault | Seconds lost | Replay with its waits, s | Model time replayed, s | Sent, GB: all; the busiest | Most stolen by a host | Earlier moves, and the least share |
| --- | ---: | ---: | ---: | --- | ---: | --- |
| Eviction | **114** | 98 | 19.0 | 24.7; 7.2 | 4% | One, 0.61 |
| | **157** | 143 | 21.9 | 26.4; 9.9 | 15% | One, 0.41 |
| | **192** | 132 | 18.6 | 28.8; 8.8 | 10% | One, 0.39 |
| The same with `--recover-within 100` | 129 | 95 | 16.2 | 22.0; 7.4 | 13% | One, 1.00 |
| The same with 0.8.2 | Over 320 | | 11.9 | | | None |
| Killed rank | **53** | 41 | 8.4 | 0.6; 0.1 | 7% | None |
| | **79** | 60 | 9.6 | 0.7; 0.1 | 25% | At least one, 0.39 |
| | **149** | | 8.0 | 11.8; 3.5 | 20% | At least two, the last just before; 0.41 |

0.8.2 was still restoring after 322 s, when the machines were given back, so it has no digest.

- **The 90 s and the 60 s are missed,** and the earlier single runs were among the good ones. So is the target of 120 s, in three evictions of four. A shorter cycle did not help.
- **The three holders bound an eviction.** The busiest sent 7 to 10 GB, which takes 70 to 100 s at 100 MB/s, and all sent 3.6 to 4.8 times a machine's mean weights. They send the adopted shards and all second copies. If the adopters sent the copies, seven links would share that. That was not built.
- **Saving** took 6.7, 5.9, 7.0 and 6.7% in the four runs without an eviction, by their own estimates, where 5% are wanted. 0.8.2 put its own at 18%.
- **Without a move,** the two runs had real-time factors of 18.6. 0.8.2 had 20 to 21 until a machine of its own slowed down.
- **While weights were sent for a move,** the slowest 1% of intervals took 104 and 152 ms in two runs, and the slowest one 7 and 10 s. Over the whole of those runs the slowest 1% took 83 and 116 ms, and 77 ms in the undisturbed run.
- **Six of the eight runs moved neurons,** for hosts that took time from a machine. No run with `--shares equal` shows whether that paid. The slowest recoveries all had a machine with a share of about 0.4, and we did not separate its slowness from the move's effects.
- The warning of slow copies named 117 to 724 s in these runs, so it is still no forecast.
