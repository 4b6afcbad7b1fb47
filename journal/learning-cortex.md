# A cortex that learns for an hour

## The problem

The target is an hour of learning in a cortex of 10M neurons, and no model in the tree learned anything or stayed stable. `models/learning_cortex.py` is one that does, at sizes from 500 neurons up.

## The design

The parameters were calculated, and the first set worked. The variants [below](#what-fails) were run afterwards, to find its edges.

| Choice | Reason |
| --- | --- |
| The same in-degrees and weights at every size | A small copy then has the large one's mean field. It connects each pair several times, so its neurons are more correlated. |
| Weak synapses, of 0.016 mV on average; Poisson input gives most of the noise | An area of 400 neurons with 5,600 inputs from itself cannot make its own noise. Excitation alone has a loop gain of about 2.8, so inhibition still stabilises it. |
| The triplet rule with only `Aplus_triplet` and `Aminus` | Its drift is r_pre·r_post·(r_post − θ), with θ = `Aminus`·τ₋ / (`Aplus_triplet`·τ₊·τ_y) = 2.9 Hz. At 55 Hz against 3, training outweighs an hour of rest. |
| Vogels' rule with a target of 3 Hz | It holds each neuron at θ, where the triplet rule alone is unstable. |
| `eta` = 0.01 | The training then adds about as much inhibition as the assembly gains excitation at rest. |
| `Wmax` = 4 times the mean | The assembly's own loop then has 18 mV against 20 from reset to threshold. It amplifies a cue, but cannot keep itself going. |

The memory lasts because learning is slow at low rates, and not because anything renews it. The assembly's weights are at `Wmax`. The model uses no normalisation.

## The hour

`bench/whole_runs/learning_hour.py` ran three launchers on loopback, each with its own folder and one thread, on an EPYC with a load of 30 to 125. One rank was killed, one machine paused for 10 s, the first machine lost with its disk,
and all three killed. No cue came between 5 s and 3,595 s.

| Neurons | Synapses | Wall time | E, in windows of 10 s from 20 s on | I | Uncued half: first cue | Last cue | Rest of `E0`, last cue |
| ---: | ---: | ---: | --- | --- | ---: | ---: | ---: |
| 3 × 500 | 16.5M | 1,150 s | 2.45–2.81 Hz | 5.51–6.38 Hz | 2.8 Hz | 20.2 Hz | 1.8 Hz |
| 3 × 1,000 | 33M | 2,644 s | 2.63–2.93 Hz | 5.45–6.08 Hz | 2.5 Hz | 24.5 Hz | 1.7 Hz |

Their assemblies have 20 and 40 neurons. Both ran before the changes of 0.9.0 to the witness, the record and the slices. The smaller ran a second time with `--keep-every 900000 --stop-above 20`, and gave the same digests of the record and the weights.

`78806377`, which has the saving of 0.10.0, repeated the smaller with `--threads 1` and the same four faults, in 1,101 s. It gave the table's rates and recall again.

A copy of 10 × 4,000 neurons, with 440M synapses and an assembly of 160, ran for 26 s. It fired at 2.94 to 3.00 and 5.5 Hz, with a CV of 0.8, and its uncued half went from 2.3 to 17.1 Hz.

The size of 10M was only planned: 5.5 GB for each of 256 processes. An hour with all spikes recorded needs 4 TB on one shared folder.

## What fails

Each variant ran the copy of 3 × 500 for 60 s, once. The rates are the assembly's at rest from 20 to 50 s, and the uncued half's during the cue at 55 s.

| Change | Weights within | From the rest | At rest | Recall | What happens |
| --- | ---: | ---: | ---: | ---: | --- |
| None | 4.0 | 1.14 | 1.5 Hz | 15.6 Hz | |
| `eta` = 0 | 4.0 | 1.25 | 10 Hz, rising | 42 Hz | The assembly stays above θ, and creeps up. |
| `eta` = 0.3 | 1.4 | 1.01 | 0 Hz | 0.2 Hz | Inhibition undoes the training while it goes on, and silences the assembly. |
| Triplet rates × 0.1 | 1.3 | 0.99 | 1.2 Hz | 1.0 Hz | Inhibition has learned more than excitation. |
| Triplet rates × 100 | 4.0 | 3.98 | 15–23 Hz | 13.8 Hz | All inputs onto the assembly saturate, so it is only louder, and no longer specific. |
| `Aplus_triplet` × 10, θ = 0.7 Hz; 120 s, cue at 115 s | 4.0 | 4.00 | 26 Hz, falling to 7 | 2.8 Hz | The same. The other weights have grown by a tenth. |
| `Wmax` = 8 | 8.0 | 1.19 | 0.5 Hz | 94 Hz | It recalls, but almost falls silent in between. |

None of these made a whole population run away within that time.

## What is left

- Only one assembly was trained, within one area. Overlapping or many assemblies were not tried, and would need normalisation against the growth "from the rest".
- The weights are a tenth of cortical ones. A network that makes its own noise needs a small copy of tens of thousands of neurons.
- All areas are alike, and no neuron is busy. `bench/whole_runs/areas.py` has uneven traffic.
