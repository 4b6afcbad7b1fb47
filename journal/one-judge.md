# One judge for all stops

## The problem

On [64 machines](0.10.0-on-64-machines.md), four were 2 to 2.7 times as slow as the others, and perfect shares would have gained 1.9 times. The run's own tuning made it 3.4 times slower instead.
Each rank stopped all machines for its own cores ([2638](bugs/2638-each-rank-stops-all-for-its-own-core.md)). Three rules could each move neurons, by a cost that was only guessed ([2639](bugs/2639-passing-load-moves-neurons.md)).

## The design

Every 1 to 3 s, all ranks gather their times, and each gives them to a `MoveJudge` of its own. Those agree, since they get the same figures.

- **The time** is a rank's wall time in an interval, less the exchange and its waiting for other ranks. So it has the workers' waits for each other. A period has up to 128 samples of it. A model with a modulator goes by the computing time, since that collective hides the waiting.
- **A rank's cost** is the mean of its slowest samples: all of them on two machines, the upper half on four, and the upper tenth from 20 on. Among many machines, one is last only in its slow intervals.
- **The gain** of some shares is the fall in the samples' maxima, had each rank's time followed its share.
- **The rule.** A difference that has lasted for some time is taken to last as long again. The judge looks at stretches that end now, from 15 s up to all since the last move, and cuts each into five parts.
  It fits shares to each rank's middle part, as far as the other parts bear that out. It moves if they would have repaid the move within the stretch, and gained in its first part, its last, and all but one of the rest.
- **Young stretches,** of under 80 s, count as 30 s at most, and must gain 10%. After the first move, they count only a quarter.
- **The budget.** All moves but the first take at most 5% of the wall time. A move's cost is its pause, and the steps that were lost beside its sending.
  A move that has more to send than the last is expected to lose 0.4 of that time too. On 16 real machines, a sending that was guessed at 34 s took 76, and cost 18 s and a replay of 6.
- **Patience.** A move that has not earned its cost, by the pace before and after, makes the next stretch count a quarter. Returns have a patience of their own, and need budget for their undoing.
- **Cores.** On one machine, the same rule judges what other cores would save. On several, cores change only when neurons move.

## The options, on made-up machines

`tests/launch/judged_run.hpp` plays the machines. The 64 have the mean computing times of the real run, drift over minutes and over seconds, and vary by 20% from interval to interval, or 50% if slow. Traces of 16 real machines gave about 18% and 40%.
In every other seed, one slow machine recovers after 200 s and another becomes slow. A move costs 15 s after 40 s of sending. Figures are the steps in the last five of ten minutes, over those of equal shares, in the mean of six seeds.

| Fit | Shares up to 1.06 | 1.15 | 1.5 |
| --- | ---: | ---: | ---: |
| **The slowest tenth of the samples, and a fixed part of 0.2** | 1.33 | 1.52 | 1.58 |
| The mean of all samples | 1.32 | 1.48 | 1.53 |
| The slowest 30% | 1.33 | 1.52 | 1.57 |
| The slowest 3% | 1.34 | 1.50 | 1.58 |
| A fixed part of 0.05, which is these machines' true one | 1.32 | 1.50 | 1.54 |
| A fixed part of 0.35 | 1.31 | 1.49 | 1.54 |

So the slow samples gain only 3% over the mean, and the room for larger shares matters more. Disks of 24 GB allow about 1.15 at this load, which costs 4%. With 1.06, as under `--evict-after` on 16 machines, it costs 16%.
Too large a fixed part takes a little too much from a slow machine, which is the cheaper error.

These are all steps of ten minutes, over those of equal shares. The slow machines have 40% of the speed. The last two columns give the mean and the worst of six moments at which the slow machine changes.

| A move costs, after so much sending | Two of 16 stay slow | The 64 | One of 16 is slow, for a minute each | One of 4 |
| --- | ---: | ---: | ---: | ---: |
| 1 s, 0 s | 2.00 | | 1.65, 1.63 | 1.38, 1.31 |
| 4 s, 1 s | 1.97 | | 1.00, 0.95 | 0.98, 0.945 |
| 6 s, 0 s | 1.97 | 1.47 | 1.00, 0.948 | 1.01, 1.00 |
| 10 s, 0 s | 1.95 | 1.46 | 0.97, 0.94 | 1.00, 0.98 |
| 15 s, 40 s | 1.75 | 1.34 | 1.00, 1.00 | 1.00, 1.00 |

The figures below 0.95 are of a machine that recovers just as the first move ends. Then the others keep 5% more neurons until a return is due.

## On real processes

`bench/shares/loads.py` ran `areas.py --learning --scale 0.04` with a slow rate of learning for 156 s, on machines of one core of a quiet computer. The cases ran side by side, three times with new seeds.

| Case | Measure | Runs |
| --- | --- | --- |
| One of 8 stays slow | The last third's pace, over 0.925 of calm machines' | 0.89, 0.98, 0.97 |
| One of 4 is slow, for a minute each | All steps, over those of equal shares | **0.92**, 0.95, 0.99 |
| One of 4, for 4 s each | Moves | None |

In the second row, the first move gained for 45 s. Its shares then cost a fifth for 40 s, until the next move, and so did those of a minute later in the first run. Few machines and a short run are the worst case for that.
With an earlier form of the rule and a smaller model, calm machines and the load of 4 s did 0.99 to 1.02 of equal shares' steps, in three runs each.

One machine of four cores left a busy core, and took it back 13 to 16 s after the loop had ended. But it left only 2 to 7 s after the loop had begun, 20 s into the run. Presumably the other cases' start had crowded it before; that was not checked.

## What failed

- **A rank's own test of whether a change of cores had lasted,** on one machine too. Under uneven load the judge stopped the run, and the rank changed nothing.
- **Moving as soon as a stretch repays it.** Moves of 10 to 35 s then came just as a minute's load ended, and lost 6 to 11% on 16 machines. Hence the young stretches.
- **A quarter for every young stretch.** That kept within 5% of equal shares in all rows, but on 16 real machines the first move was decided after 83 s. A run's first move can now replay from step 0 and send nothing, and that is cheapest early.
- **Young stretches without the limit of 30 s.** On four real processes, a move after 46 s cost 14% and 6% in two of three runs of 150 s.
- **The middle part alone as a rank's cost.** Two machines that were slow one after the other each filled three of five parts, and both lost their neurons.
- **Any gain in a young stretch.** Loads that took turns of 4 s still left small differences between the machines, which repaid a move that was guessed at a tenth of its cost.
- **Trusting a small share's speed.** A machine that stayed slow got neurons back, and lost them again. If it still seems slow, its share now grows only in proportion to its spare time.

Blocks that do not divide evenly among the workers were a suspect. In `rehearse` with four workers, 25, 27 and 30 blocks took no longer for an event than 24, within a noise of 20%.

## What stands in the way

- **A rank that is stopped while it waits** holds all up, whatever its share: it must still wake, relay and gather its workers. Fewer workers for a small share, and routes around such a machine, were not tried.
- **A machine that becomes slow later** waits 80 s if its weights take long to send, and then for the sending. To send early, and to confirm the move only at its stop, would hide the one behind the other. It was not built.
- **One machine leaves a core later than before:** after about 15 s, where it took 6. After its first move, and if its build takes seconds, it waits for 80.
- **A dear move comes minutes later than in 0.11.0:** [2960](bugs/2960-the-judge-reacts-late.md) has the times.
- **A slow machine that changes can still cost over 5%,** on few machines or in a short run: see [2870](bugs/2870-outdated-shares-stay-too-long.md).
- **The budget counts a fault that strikes a move's pause,** so the next move then waits 20 times as long as that took.
