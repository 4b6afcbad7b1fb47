# Normalization and schedules

## The problem

Hebbian learning runs away unless something holds each neuron's total input. Studies do that from their script, which would take 16 hours a round for 2.8e10 synapses.
A protocol with phases needed a branch for each.

Both change weights or rules without a spike, and so break what a replay rests on: that a synapse follows from its two neurons' spikes alone.

## The design

A round ends an exchange, as a `weight_sampler` does. Each worker then sums the rows that it claims, the sums are added by target, and a second pass applies the factors.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Which weights? | Those of one synapse type. | A list of projections. Rows do not know their projection, and a copy of a type costs nothing. |
| An exact sum | 128-bit integers, in units of 2^-62 of the goal | The input's `SumGrid`, which is made for float32. |
| Spikes of the target that a synapse has not yet seen | They come after the round, as in a NEST script. | Catching up first would cost a delivery for each synapse, and no NEST script could check it. |
| How does a replay get the factors? | Brief items and links store them, since the log's anchor. The library names that step in `keep_since()`, and gives the later items as `Past::end`. | Working them out needs all slices at once. Putting them into the spike log would change the library's format for one application. |
| Where does a replay apply them? | In the lanes, between two spikes of the source. | Cutting the replay at each round. That is one pass over all weights for each, and `spikemux weights` would prepare every source again for each round and target. |
| A schedule in a replay | The spikes are cut at each phase, so all lanes share their parameters. | Parameters for each lane would slow all models for a rare event. |
| A schedule in the engine | The stores point to a copy of the type, which `follow_schedules()` changes. | Editing the model, which the reports and digests read too. |

Time constants cannot follow a schedule, since a longer `tau_plus` needs spikes that histories have forgotten.

The factors take 8 bytes for each neuron and round since the last link. [The rules' journal](learning-rules.md#on-vectors) has the time of a round.

## What is left

- `plan` does not know the model time between automatic saves, so it allows each file the factors of 30 s. At one round in 100 ms, that is 2.4 kB a neuron.
- No sum is taken over several types.
