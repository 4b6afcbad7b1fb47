# Stimuli in three forms, and streams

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
