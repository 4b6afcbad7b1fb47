# Weights that must arrive as doubles

## The problem

Every weight was a float32. Of 201 `iaf_psc_delta` relays whose weight equals their distance to the threshold, 121
fired; in NEST all do. And the exact sums had two planes at most, so a Gaussian profile whose far weights are 1e-14 of
the near ones was refused.

## Options

| Option | Why not, or why |
| --- | --- |
| A second kind of delivery that carries a double, with its own accumulator | Not built. Hand-over, queues and checkpoints would each exist twice. |
| The float32 is an index into a table of doubles | Not built. It cannot carry a weight that learns or depresses. |
| Three synapses for one | Not built. The same, and every count in the report would need correcting. |
| A double is delivered as up to three float32 parts, into as many planes as its digits need | **Chosen** for hand-over and for very long delays. Everything after the synapse stays as it is. |
| The double is dealt out to the planes of its sum at once | **Chosen** otherwise. |
| Deliver the float32, and recover the count from the sum | **Chosen** where a population has one double of each sign. |

Brunel's network (12,500 neurons, 1,250 synapses each, 1 s, one thread, three alternating runs on a loaded machine):

| | Release 0.2.1, s | Now, s |
| --- | --- | --- |
| One weight of each sign: counted | 1.63, 1.74, 1.65 | 1.71, 1.72, 1.70 |
| With a third weight: delivered in parts | 1.67, 1.79, 2.43 | 10.9, 10.8, 13.3 |

The parts took 44% of that in the queues and in splitting them there. Adding each double straight to its planes, with
vector instructions, brought the second row to 3.57 and 3.81 s, beside the release's 2.16 and 1.99. By then delivery by
deadline had brought the first row to 0.98 and 1.27, so counting stays. All ways give the exact sum of both signs, rounded once, and a test compares
them with 128-bit integers. The float32 weights keep their old quantum, and further planes only lie below it, so
drawn weights and currents keep their bits.

A weight that a float32 holds is treated as before, also through `tsodyks2_synapse`. That keeps the records of
such models, and makes the migration possible.

## Stored runs

An old run must go on as it began. Its copy of the model is rewritten once, beside the original, so that today's
reader finds the old meaning: edge files get float32 weights and lose their further columns and comments. That
replaced a flag that told the reader to be lenient with a run's own copy. The digest decides when this is needed, and
proves that it worked. The run keeps its old digest, so no checkpoint or segment is rewritten.

The first version wrote 15.699999809265137 for a constant 15.7. That is wrong for a quarter of all weights: the grid
asks a constant only for the digits that its float32 has if the two are equal, so its quantum could move, and with it
the rounding of other, tiny weights. A normal distribution with a `std` of 0 has the old bounds.
