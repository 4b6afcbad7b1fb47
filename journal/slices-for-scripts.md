# Slices for a script's run

## The problem

A script's run stored all learned weights in every checkpoint, since a replay knows one set of rules, and a script may change them. With 1 GB of weights it then saved only about every 20 s, and still wrote 220 GB an hour.

## The options

Only the chosen one was built.

| Option | Against |
| --- | --- |
| Replay the log's changes with the spikes | Each stage would have to be cut at each change. A slice that was stored after a change must skip it, a new build moves all weights, and `weights` and a branch would need all that too. |
| Store the set weights with the next link | It serves only one kind of change. |
| A change that a replay would notice ends the chain (chosen) | A script that makes one in every trial gains nothing. |

## The design

`Replayer::can_replay()` turns false at such a change. The library then drops its log of spikes and its choice of forms, and is as a run without a replayer. After the next checkpoint, which is whole, it begins both anew.
So it also sees that the weights have grown, or that the script has only now connected anything that learns. No stored form has changed: such a folder is like that of a model file's run in which a whole checkpoint was cheap.

- `Edit::leaves_learning()` lists the harmless sections: stimuli, recorders, and the neurons' values other than a trace's time constants. They change only which spikes are fired, and the log has those. Reads cannot matter, since they are not logged and a recovery already does without them.
- A static weight would be harmless too, but its new build may change the grid of the sums. It takes the whole path, as any later kind of section will.
- Nothing stores that the chain has ended. A checkpoint includes all changes before it, and a recovery makes the later ones again.
- All links of a chain have one set of rules, so `begin_replay()` takes the model to the checkpoint's step once. It also checks the log before any weight is read.
- Forced checkpoints are timed apart, and keep their budget of 3%. With the cadence of brief ones, a script that sets weights in each trial would have stored all of them every 9 s.
- A link that is being sent apart is given up and removed. Without that, 6 of 300 seeds of the fault simulation found its files left over.
- `weights` read the model as of the record's end, which can lie beyond the checkpoint, as while a run recomputes. It then replayed with a later rule, and gave wrong weights. It now takes the model of the checkpoint's step.
- Links that a returning script takes back needed nothing. Their names have the epoch, and no checkpoint needs them any more.

The log of spikes goes by the placement of step 0, so a `Create` of neurons ends the slices for good.

## Results

`bench/checkpoint/kept_script.py 150` is a closed loop of 15 s with 125 million learning synapses, which are 1 GB of weights. It ran on 4 threads and one disk, with the default options.
`--weights-every checkpoint` stands for the state before. **Each ran once, on a machine with a load of about 90 on 32 cores**, so the times are rough. The weights' digests were equal.

| | Whole | Slices |
| --- | ---: | ---: |
| Written, GB | 4.03 | 1.08 |
| Checkpoints | 4 | 7 |
| The last one, MB | 1,006 | 3.0 |
| The trials, s | 64.1 | 56.8 |
| Saving by the run's estimate, s | 4.2 | 1.2 |
| The final save, s | 1.7 | 0.4 |
| Longest unsaved, s | 33.6 | 9.6 |

## How it was tested

`tests/python/test_nest_slices.py` has seeded closed loops with six rules. They lose ranks, are ended and started again on other layouts, and must equal a run with whole checkpoints and the reference. So must their `weights`, a branch and a `resume`.
About 65 seeds passed, and so did the earlier tests of live and rewiring scripts with slices forced on. The fault simulation's seeds from 1,100,000,000 on change what is learned from outside, and 1,500 of them passed.

## What is left

- A forced checkpoint lies beside the old chain, and is stored twice on one disk once slices build on it. So such a script needs [more room](bugs/2520-no-room-for-two-forced-checkpoints.md) than the three times the weights that did before.
- A script has no live moves, so a move of its shards or a change of its workers now replays.
- New neurons, and synapses with values of their own, end the slices.
