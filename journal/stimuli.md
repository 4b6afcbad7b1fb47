# Stimuli in a few forms, and streams

## The problem

A stimulus was known to eight files, and an unknown one would have run as a spike generator. Four more were wanted, three
of them currents.

## Options

| Option | Why not, or why |
| --- | --- |
| Each model has a vector kernel and a scalar one | Not built. Six models would repeat the same handling of delays, windows and weights. |
| Each model says what it sends: listed spikes, Poisson spikes at stretches of rates, or a current | **Chosen.** A model is 20 lines. The engine and the reference visit the forms, so a fourth does not compile without them. |

A current gets one row for a subgroup, which holds until its next change, and not a row for each step as spikes do. So a
constant one costs a load from the first-level cache. Noise is keyed by the neuron and the step of its draw, so nothing of
any stimulus is saved. `neurons` is a weight of 0 for the others, so chosen neurons draw what they would among all.

NEST's three kinds of device read `start` and `stop` with three offsets. The tests compare each with NEST, step by step.

## `stream`

The default must give 0.2.1's draws, which are keyed by a section's position and the target's id. A population's were
keyed by the id alone. So no function of the stream alone can both equal that default for every position and move with the
population. A population whose stream is not its position therefore draws by the place within it, and keeps its draws
wherever it stands. The same for projections was rejected: one that is pinned to its old position would change its
wiring just because it moved, which is what `stream` is there to prevent.

Two sections with one stream are refused. It happens by accident when a pinned stream equals a later section's position,
and their wiring would be silently correlated.

## Rates that change in every step

The tables of `poisson_generator` serve one rate, and four steps at once. A sinusoidal rate would need a table for each step and each delay.
So it is a fourth form, whose tails are summed up only as far as a word needs them. The cost grows with the mean, which is near 1 in practice.

The first kernel did that in doubles for each lane, and was 42% of a run of 20,000 neurons. Where all targets have one delay, each tail now becomes a
bound for whole words: the run went from 1.13 s to 0.76 s, with the same record. Vector loops over a subgroup's currents took an `ac_generator` from 1.05 s to 0.70 s (medians of three).

NEST counts `sinusoidal_poisson_generator` among its generators of currents, so its window is two steps earlier than `poisson_generator`'s.

## Recording a generator

A recorder's Poisson train is independent of every other, so a script draws it in NumPy, and needs no neuron for it. A hidden parrot would have
shifted ids, and could not be added after a `Simulate`. Only a train that all targets share would have to equal the program's. A copy of the draws in
NumPy was written for that, and deleted when NEST 3.11 turned out to abort on such a connection, at the first step without a spike.

## Beside NEST 3.11

CPU seconds of one script on one thread, with start and build: `iaf_psc_alpha` with 10 synapses each. Single runs on a busy machine.

| Stimulus | 100 neurons for 100 s: NEST, spikemux | 20,000 for 1 s |
| --- | --- | --- |
| `dc_generator`, for comparison | 2.05, 0.29 | 8.9, 0.33 |
| `ac_generator` | 1.81, 0.45 | 8.4, 0.56 |
| `ou_noise_generator`, a draw in each step | 5.54, 0.80 | 19.2, 1.17 |
| `sinusoidal_poisson_generator` | 6.59, 0.46 | 22.6, 0.48 |
| The same with one train | 2.12, 0.40 | 21.5, 0.34 |
| `spike_weights`, a spike in each ms | 1.44, 1.02 | 5.2, 0.38 |
| As many recorded `poisson_generator`s, and no neuron | 8.63, 0.12 | 23.8, 0.10 |

## Generators with scattered targets

A layer of 400 Poisson generators that reach 77,500 neurons through a mask spent nearly all its time on counts. Each generator has a few targets in many subgroups,
and counts were drawn for all neurons between them. Now they are drawn only for the targets, where those are at most a quarter.

| Version | Seconds for 200 ms, on one core of a busy Zen 5 |
| --- | ---: |
| All neurons between the targets, three runs | 12.1 to 13.8 |
| Only the targets, in arrays of each generator's own, one run | 11.6 |
| Only the targets, in one array for the subgroup, three runs | 2.6 to 3.7 |

The second version seems to have waited for memory. The records are equal. Where everything fits the cache and a quarter are targets, the gain is still a tenth.
