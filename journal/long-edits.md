# A script's long edits

**Problem.** Release 0.11.0 seemed to have lost speed in three kinds of script. All figures are from one core of a busy machine, in three turns with the other releases.

| Suspected | What was found |
| --- | --- |
| A loop that moves a `weight_recorder`'s window takes quadratic time. | True. See [below](#runs-in-an-order). |
| A small kept closed loop is 15% slower. | Not reproduced. A call has 3.4% more Python calls than in 0.10.0, and the times of the two overlap, with a spread of 40%. |
| A script with dopamine is 15% slower. | 2 s of 1.5 million synapses took 1.29 to 1.73 s of CPU in 0.10.0, and 1.71 to 1.86 in 0.11.0. They now take 1.23 to 1.49, after changes to the engine and none made for this. |

All 57 Python and PyNEST cases of `bench/features` ran once beside 0.10.0, at 0.3 of their size. Four that were slower by a fifth or more were timed in three more turns, and each then overlapped with 0.10.0.

## Runs in an order

Each change closes a section of the recorder, which stays in the model for the run's readers. Every later edit listed all of them in its `order`, and both ends went through them in maps.

| Option | Against |
| --- | --- |
| Drop closed sections from the running model | Positions would shift, in samples on their way too. A kept script of 0.11.0 would make other edits than its log has, and could not go on. |
| Write `[first, last]` for a run of positions, and look only at the latest sections (chosen) | The engine still passes over the closed ones. |

A later job compares an edit with an earlier release's after it has written the runs out.

| ms a call, with 100 learning synapses | Calls 1 to 1,000 | 2,001 to 3,000 |
| --- | ---: | ---: |
| 0.10.0, which forgot the old windows | 2.48–2.51 | 2.50–2.76 |
| 0.11.0 | 3.06–3.38 | 6.22–6.48 |
| Now | 2.27–2.37 | 2.57–2.72 |

`Transmitter::record` also tested each delivered row against each section. With 20,000 learning synapses on 2,000 neurons, a call took 7.0 to 7.5 ms among the first 500, and 12.5 to 14.0 after 1,500. It now skips a section that has closed before a batch's first step, and that call takes 8.2 ms.

## Packed values

A loop that sets 40,000 currents spent most of its time on printing and parsing them. An edit now packs a population's arrays, as `[[synapse_values]]` did already.
`parse_edit` turns them into TOML arrays again, so all readers stay as they are, and a branch's model shows numbers. Python's search of that text for characters to escape then took a fifth of the loop, so it is skipped.

| 754 kept calls, with two killed ranks | 0.11.0 | Now |
| --- | ---: | ---: |
| All, s | 102–104 | 26.5–26.8 |
| The same without the two recoveries, s | 74–75 | 26 |
| The rank's CPU for calls 76 to 754, s | 32.4–32.9 | 13.7–13.8 |
| The log, MB | 584 | 321 |

A quarter of what the program still takes is for allocating and freeing small blocks, some of them those arrays' nodes. To read packed values directly would let any model file have them.

## A recovery of that loop

It was killed after 75 calls and after 754, for [bug 2621](bugs/2621-a-scripts-recovery-grows-with-its-age.md). The peak is that of the rank before the kill, so the later one includes a recovery.
These figures are from before [bug 2950](bugs/2950-damage-to-a-sealed-log-outlasts-a-recovery.md), whose fix adds one reading of each log.

| | 0.11.0, early | Late | Now, early | Late |
| --- | ---: | ---: | ---: | ---: |
| Time lost, s | 2.6–3.0 | 25.3–26.1 | 0.22–0.37 | 0.31–0.50 |
| The new rank's CPU, s | 2.4–2.6 | 24.1–24.8 | 0.18–0.22 | 0.16–0.19 |
| What it has read and written, MB | 639 | 6,430 | 24 | 26 |
| Peak memory, MB | 49 | 75 | 50–51 | 62–63 |
| Checkpoint, MB | 5.1 | 5.8 | 5.1 | 5.8 |
