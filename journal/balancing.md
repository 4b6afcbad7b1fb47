# Balancing the load

The calibration that this page begins with [is gone since 0.10.0](#the-end-of-the-calibration), and [one judge](one-judge.md) has since taken the place of its rules.

## The problem

On virtual machines of one processor type, the slowest of 64 computed 1.7 to 2.2 times as long as the mean, and every
interval waits for it. Balancing took a second command.

## What was measured

`cortex_4m` with a quarter of its neurons, so that each of 64 one-core machines has the synapses that it has in the full
run on 256; 900 ms, 48 threads, the engine of 0.2.1, in this order. All gave one record. The mean machine computed for 6.6 to 7.1 s.

| Shares | Real-time factor | Slowest computes, s | Largest process, GB |
| --- | ---: | ---: | ---: |
| Equal | 24.1 | 14.3 | 1.30 |
| Calibration of 0.1 s, taken at its word | 21.3 | 11.2 | 2.02 |
| Equal | 23.7 | 14.7 | 1.30 |
| **Calibration of 0.4 s, to the power 0.4** | 19.3 | 10.2 | 1.65 |
| Equal | 22.3 | 12.0 | 1.30 |
| From the computing times of the run before | 21.8 | 10.5 | 1.89 |
| Calibration of 1.5 s, to the power 0.6 | 21.9 | 11.0 | 1.65 |
| Equal | 26.2 | 15.0 | 1.30 |
| **Calibration of 0.4 s, to the power 0.4** | 21.3 | 8.9 | 1.54 |

So a calibration gains about 15%, and shares from real computing times gained no more. Those also cost a second build, of 10 s
or more, which a run of a minute cannot repay. Both are in the product: the calibration always, and a move only once a
difference has lasted long enough to cost as much as the move. That rule needs no guess of how long a speed will hold.

## Wrong guesses

- **That the stand-in would measure the real speed.** Its logarithm spreads by 0.3 to 0.45 between machines, and the real
  one's by 0.2; they correlate by 0.3 to 0.7. Taken at its word, it left three machines with 0.09 of a share that needed
  about 0.7. Hence the power.
- **That longer or larger would be better.** 2.4 s predicted hardly better than 0.2 s, and 512 MB hardly better than 32
  (`bench_calibration`). The limit is drift: two real runs a minute apart correlate by only 0.64.
- **That balancing would remove the waiting.** The mean machine still waits for over half of the run. Most of that is the
  exchange and the jitter from one interval to the next, which no share can follow.

## Not built

- **A margin of neurons that two machines have both wired.** A row holds the synapses of all of a process's neurons, so an
  idle margin would be read with every spike, unless it had tables of its own.
- **Drawing only the moved neurons' synapses.** Rows would have to be merged, or each spike looked up twice. The
  comparison above suggests that cheaper moves would gain little on these machines.

## The price of uneven shares

An interval's 36,000 look-ups take 94 µs instead of 72 when unpacking, and 200 instead of 143 the other way
(`bench_placement`), against about 10 ms of computing. The placement was left as it was.

## Each part alone

A throwaway build could switch off each part. Figures are `cortex_4m`'s mean interval in ms, one for each run, in turns and with
one record. The runs lasted 600 ms on 32 machines, 450 with the robbed one, which lost half its time to its host, and 300 on 256.

| | 32 × 8 cores, the engine of 0.3.0 | The same, one machine robbed | 32 × 8, on tiles | 256 × 1, on tiles |
| --- | --- | ---: | ---: | --- |
| Everything | 23.4, 24.8 | 41.4 | 14.3 | 48.7, 51.4, 52.5 |
| No weight for theft | 24.0, 25.1 | 41.1 | | 41.8, 48.0, 55.4 |
| No hubs | | | | 54.8, 54.3, 58.8 |
| No calibration, so equal shares, but hubs | | | | 55.5, 47.2, 56.7 |
| Equal shares, and no hubs | 25.0, 29.1 | 61.1 | 14.8 | 60.4, 61.5, 62.8 |

A third turn of the first column gave 24.1, 33.1 and 40.5. A machine began to be robbed after its first run, so it compares nothing.

- **The calibration stays.** It gains 3 to 15%, and a third with a robbed machine.
- **The weight for theft is gone.** It multiplied a machine's cost by 1 + 25 s², where s was the stolen part of its time. It took the
  robbed machine from 0.44 of a share to 0.08 and gained nothing: that machine still had to relay, and its workers to meet.
  [The tail](the-tail.md) credited it with 15% from one run each. Commit `2ad1f5b` has it.
- **Hubs stay for one-core machines,** where they gain 9% with uneven shares and 14% with equal ones. So they need not give up
  neurons to pay, and among equal machines they no longer do. On eight cores they [lose 16%](routing.md#two-stages-for-up-to-32-machines),
  measured on 32 machines only. A barrier of 1 ms used to idle 16 of 256 machines however many cores they had.
- **Moves stay.** None of the runs above made one, and a run of seconds cannot repay it. In a model that builds in 3 s, busy loops
  took half of one machine's cores after the calibration, and another machine was robbed. With moves the real-time factor was 46 at
  first and 22.8 over the whole 3.75 s. Without, it was 40 after 0.9 s, when the run was ended.

On tiles, a machine with time to spare works ahead, and that counted as computing: 26 of 32 machines reported 9.4 to 10.6 ms of
delivering. So `balanced_shares` understated the differences, and offered 0.86 to the machine that held all others up.

## A machine that recovers

One of 16 machines kept 0.02 of a share after its busy loops had ended. The guess was that fixed costs made it look slow. The opposite holds: in `cortex_62k` on four
processes, shares of 0.02, 0.09 and 0.4 took about 0.07, 0.11 and 0.5 of an equal share's time, where the judge assumes 0.22, 0.27 and 0.52.

The cause was the margin for noise. A move had to gain 10%, and one machine of 16 adds 5 to 6%. In that run staying was right: 65 s lost at most 4 s, and a move
took 2 to 3 s, which staying must cost first and the rest of the run repay again. But no length of run would have changed it.

Now a *return* is judged apart. It takes the same part from all other machines, so their noise cancels and it needs no margin. Since a small share flatters a machine,
a return gives an equal share at most, and each makes the next wait four times as long, until a move comes that undoes no recent one.

The table is of the judge alone, fed with made-up times: 3,600 periods of 1 s with 5% of noise, moves of 2.5 s, and a fixed cost of 0.05. It gives seconds, and moves in brackets.

| One machine is | 4 machines, before | Now | 16 machines, before | Now |
| --- | ---: | ---: | ---: | ---: |
| 12 times as slow for 10 periods | 3,748 (3) | 3,747 (2) | 4,075 (1) | 3,845 (2) |
| The same, and the others differ by up to 30% | 4,113 (4) | 4,314 (2) | 3,703 (3) | 3,770 (2) |
| Always 3 times as slow | 4,576 (1) | 4,495 (3) | 4,003 (1) | 3,961 (3) |
| Always 5 times | 4,800 (1) | 4,705 (5) | 4,061 (1) | 4,049 (5) |
| Always 12 times | 4,869 (1) | 4,906 (7) | 4,075 (1) | 4,075 (1) |
| 12 times, but fast with a share below 0.1 | 13,569 (461) | 5,026 (11) | 4,075 (1) | 4,168 (7) |

In the second row both judges end within the margin of the best shares, and the new one further off. The last row is a machine whose scheduler favours a process that mostly sleeps.

On 12 loopback machines, one was held until neurons moved, and then let go. It had an equal share again after 69 s, and no move followed in the next 100 s (one run, on a busy computer).

- **Without the limit of an equal share,** the ordinary rule took the flattered speed at its word, and the last row made 261 moves in 5,000 periods on four machines.
- **With sums of its own,** a return still counted periods from before the recovery, and stopped at 0.7 of a share.

## The rules of 0.4.0

| When | What happens |
| --- | --- |
| Before the build | All machines time a stand-in for delivering spikes, at once, for under 1% of the expected run and 1 s at most. A run of less than about 12 s skips this. |
| While it runs | The machines compare their computing times. Once a lasting difference has cost as much as a move would, and the rest of the run repays that too, they save, build their new shares and go on. |

In 0.7.0, a move must also gain at least 10%.

## The end of the calibration

On virtual machines of equal speed it gave [shares from 0.48 to 1.38](faults-on-real-machines.md), which the runs kept for minutes. The first shares now follow each rank's cores, and nothing is timed before the build.

| Option | Verdict |
| --- | --- |
| The best of many short samples | Not built. It was already the best of four. A host that steals time for the whole second fools any statistic, and a longer look predicted hardly better, as above. |
| Timing during the build, which is long | Not built. A build does not wait for memory as deliveries do, and its result would need a second build. |
| **The cores alone** | A fact that no disturbance changes. The judge follows real computing times after 15 s, and learned weights now [move beside the run](live-moves.md). |

The price: a machine that is lastingly slow costs one move, and a run that is too short to repay it, or never saves, goes at that machine's pace. There the calibration had gained 3 to 15%, and a third with a robbed machine.
A hub is now the first machine of its pool, and not the one that seemed fastest.

`cortex_62k` ran for 4 s on four loopback machines of one core, in turns, on a computer with other load. Three busy loops shared the last core for the first 2 s. No run made a move, and all had one record.

| | Shares | Built in, s | Simulated in, s |
| --- | --- | ---: | ---: |
| With the calibration, `e3aa33a9` | 0.56 to 1.37, 0.56 to 1.50, 0.69 to 1.19 | 8.2, 6.5, 7.1 | 30.0, 32.8, 28.5 |
| Without | All 1.00, three times | 5.5, 6.3, 6.8 | 29.2, 29.6, 29.7 |

So the shares are right, but the gain in time is within this computer's noise.
