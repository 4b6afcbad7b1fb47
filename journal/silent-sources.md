# The spikes that silent sources wait for

## The problem

A learning synapse changes only when its source fires. It then pairs with its target's spikes of the 28 `tau_plus` after the source's previous spike, which we call its *window*. A source that is silent for minutes leaves that window open for minutes.
Up to 0.10.0, every neuron of a process kept its spikes in the windows of all that process's sources. About two silent sources for each second of the past cover all of it, so real networks kept every spike ([bug 2619](bugs/2619-silent-sources-made-the-state-grow.md)).

Records and weights had to keep their bits, for every rule.

## The options

| Option | Outcome |
| --- | --- |
| Apply a silent row's pairings early, in place | This was the first plan, and it needs no memory. It was dropped on reading the code, and not built. The weight that `weights`, a sampler, a script and the digest show is that of the source's last spike, as in NEST, so all of those would change. A round of normalization, a new phase of a schedule, a branch's new parameters and a script's new weight all act *before* the waiting pairings, so the record would change too. |
| Apply them early to a second copy of the weight | It keeps what is shown, but is wrong after each of those four events, which need the spikes again. It takes 8 bytes a silent synapse. That is no less than the 2 to 6 spikes of a window at 3 to 10 Hz. Not built. |
| Keep a spike only for the neuron's own synapses | Chosen. No kernel changes, and no rule needs to know. |

No design can do without some state for each silent synapse: it has a weight to show now, and another to go on from later. So the state is bounded by the synapses, and not by the age. It rises until the run is older than the sources' silences, and then stays.

Keeping fewer spikes was not enough by itself. By calculation, a neuron with 7,000 learning synapses and rates from 0.001 to 100 Hz still needs about 6,000 spikes. That is a fifth of its weights on disk, but each of up to 64 links repeated it.

## The design

- **Young and old spikes.** Every 2,000 steps, the young spikes are trimmed by the windows of all sources, as before. That reads no synapse. Old spikes are *sifted*: the rows of silent sources mark what their targets must keep.
- **A sift is rare.** It is due every 0.6 s times the root of a neuron's learning synapses, in the same interval on all processes, so that their pauses overlap. A process skips it unless it has gained a spike for every 32 synapses, and a sixteenth of what it kept.
- **Old spikes go with the weights.** A link has those that its own slices wait for, and a brief checkpoint has none. A replay unites them stage by stage, and hands them to the engine.
- **A replay tabulates only what its turn asks for.** A lane that has passed the horizon jumps to its source's next spike.
- **Slow traces are stored in runs.** Within a window each follows from the one before. Without that, the triplet rule's checkpoints grew by 31% from 60 to 600 s.

## Measurements

Each is one run with one thread on a busy machine, in processor seconds, so times that differ by a fifth are alike. All weights had 0.10.0's digest.

Ten populations fired at 0.002 to 56 Hz, at even steps of the logarithm. The runs saved every 5 s, and stored all weights over eight saves. Each cell has the young run, and the run of ten times that age.

| Network | Ages, s | Release | Peak memory, MB | Checkpoints, MB | `resume`, MB | `resume`, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 × 300, `stdp_synapse` | 100, 1,000 | 0.10.0 | 34, 36 | 17, 32 | 43, 62 | 0.6, 0.9 |
| | | now | 32, 33 | 8.7, 9.3 | 32, 33 | 0.5, 0.5 |
| 1,000 × 300, triplets | 60, 600 | 0.10.0 | 39, 54 | 55, 171 | 53, 88 | 1.0, 1.3 |
| | | now | 34, 38 | 9.0, 10.1 | 37, 39 | 0.6, 0.5 |
| 5,000 × 20, triplets | 100, 1,000 | 0.10.0 | 124, 421 | 573, 2,463 | 271, 878 | 3.1, 9.8 |
| | | now | 33, 35 | 15.5, 16.6 | 41, 42 | 0.3 to 0.5, 0.3 to 0.7 |

The histories alone still grew, by 14 to 71%, because the slowest sources had not yet fired in the young runs. For the same reason, the checkpoints of a network in which nine neurons in ten fire below 0.4 Hz grew by 23% from 40 to 400 s.

| Network | `run`, 0.10.0 and now | `resume` | `weights` |
| --- | --- | --- | --- |
| 10,000 sources at 0.0005 Hz, with 2.4M synapses onto 200 neurons at 15 Hz, for 900 s | 26.6, 25.7 | 46.0, 1.1 | 30.8, 0.7 |
| 20,000 × 300 at an even 6 Hz, for 6 s; medians of three but for `run` | 7.2, 6.5 | 3.9, 3.8 | 7.8, 6.6 |
| 100,000 × 40 at 6 Hz, on 8 workers with rows of their own; two runs | 18.5, 18.5 | 4.2 to 4.3, 4.4 to 4.7 | 6.8 to 6.9, 6.4 to 6.7 |

The last row shows the cost: a replay now moves a trace on for each worker's row, where it had one for each source. In a profile of the first network above, sifting took 0.3% of the run.

Over 90 drawn models with rates from 0.02 to 40 Hz gave 0.10.0's weights and records after three resumes on other layouts, and its weights after a branch. They had eight built-in rules and one in NESTML, normalization, schedules and individual values.
About a third began with 0.10.0's checkpoints, and 36 had killed ranks.
