# Create, Connect and Disconnect after Simulate

**Problem.** Three of twenty learning studies rewire their network between two `Simulate`s, and were refused. Simulating again from time 0 would have made each such call cost the whole past.

## What NEST 3.11 does

All of this is from its source, and 400 seeded scripts of `tests/python/rewiring_scripts.py` gave its spikes, potentials and weights. NEST 3.10 [differs](live-kernel.md#new-neurons-and-connections).

| Question | Answer |
| --- | --- |
| When does a new synapse act? | NEST delivers a slice's spikes through its old tables, and only then builds new ones. So the first spike that passes is one of the next slice, also if the call ended within a slice. |
| When is a removed one gone? | At once. The spikes of the last slice no longer pass it, and those that have passed still arrive. |
| What does a new STDP synapse see of its source? | Nothing: its trace starts anew. |
| And of its target? | The traces of all spikes since the target's first learning `Connect`, even if that synapse is gone or does not act yet. A neuron without one keeps no spikes. |
| Which delays are allowed? | Those from `min_delay` to `max_delay` of the first `Simulate`. |
| Which of several connections between two neurons goes? | The first in its tables, whichever the script has named. |
| Can a device be disconnected? | No: `InexistentConnection`. |

## The design

An edit adds populations, synapse types and projections, and gives a projection a `without`. Nothing is ever taken out of the model, so all positions, type numbers and random draws stay, and a branch's model file is the plain sum of the log.
The engine is built again from the state in memory, as for a new gain.

| Question | Chosen | Others |
| --- | --- | --- |
| How does a new projection miss the last slice? | It lies *dormant* in the model, and a second build wakes it when the slice's spikes have passed. Its targets keep their spikes meanwhile. | A test in the delivery would cost every model. Sending the edit only at the slice's end needs one build less, but loses the spikes of first targets, and a recorder could not name the new type. |
| Where is a new synapse's trace? | In a type of its own, such as `stdp_synapse from step 3000`, since a type shares one trace for each source. | A trace for each synapse takes 24 bytes. |
| Where are listed connections? | In the edit's text, as `rows`. | An edge file would need copies, checksums and a way to other machines, which the log has already. |
| How do learned weights find their place? | Each target's old and new lists are drawn, and merged by type, port and source. All synapses of such a key go together. | |
| Where do new neurons live? | `Placement::with_sources` goes on with the turns, so no old neuron moves. A whole checkpoint says how many sources it has, and a recovery begins with the first model's placement. | A new epoch would simulate again from the last checkpoint, which may be step 0. Spare sources would cost every script. Items inside other neurons' items would reach every reader. |

The first `with_sources` was wrong for blocks: the member that begins a round drifted beyond the last. Only its unit test showed that, since the seeded scripts have a single block.

A checkpoint never has a dormant projection: one that includes the edit lies at a slice's end, or at the script's, where all wake.

Added sections stand among the edit's `[[population]]` and `[[projection]]`, beyond those that its `order` names. Release 0.9.0's readers skip unknown keys and entries, but refuse that.

## What is refused, and why

| Case | Reason |
| --- | --- |
| Only some of the connections of one model between two neurons | Which one NEST takes depends on its unstable sort. |
| Nearest-neighbour rules, or a `Kplus` | They pair with whatever NEST's history still holds, which depends on which other synapses have read it. |
| A learning delay that exceeds the target's earlier ones by more than `min_delay` | NEST may have dropped the trace that it asks for. |
| The first triplet rule beside other learning | NEST has kept the second trace, and the program only does so for a model that reads it. |
| Synapses in NESTML | Their handlers may act on any earlier spike of the target. |
| Dopamine, a `volume_transmitter`, normalized types | Not built. A modulator's history has one start, and a normalization one type. |
| `--wiring by-source`, `--write-model` | Not built. The first decides for the whole model which projections are drawn. |

## Times

These are seconds for a call and the `Simulate(1)` after it, on 8 threads. Half of the synapses learn. They are single runs on a machine with a load of 50 to 70, so trust only large factors.

| Call | 1M synapses | NEST 3.11 | 50M, drawing all lists | 50M, drawing only those that change | NEST 3.11 |
| --- | ---: | ---: | ---: | ---: | ---: |
| The first build | 0.09 | 0.61 | 0.50 | 0.44 | 3.2 |
| `Connect` of 10,000 static synapses | 0.07 | 0.31 | 2.9 | 1.1 | 1.0 |
| `Connect` of 10 learning synapses for each neuron | 0.07 | 0.49 | 3.2 | 1.4 | 1.4 |
| `Disconnect` between 100 and 1,000 neurons | 0.06 | 8.0 | 2.4 | 1.1 | 21 |

A loop that prunes 1,000 of 30,000 connections one by one took 19 to 38 s, since each call tried all earlier removals. A link now keeps its removed pairs sorted, and small blocks become pairs. That takes 0.5 s, and NEST 0.03 s.

## The studies

| Study | Outcome |
| --- | --- |
| APE-group/WTA-states | It runs unchanged. Its two plastic assemblies ended with mean weights of 2.46 and 2.80, and in NEST with 2.85 and 2.34, for one seed each. |
| APE-group/ThaCo2 | It is written for NEST 2 and Python 2, and lacks its data. `ThaCo_LearningNC`, ported and cut to four classes of made-up patterns, ran its 64 s with four rounds of `Create` and `Connect`. It was not compared, since NEST did not finish it in 11 minutes on one thread of the loaded machine. |
| sanjayankur31/Sinha2016 | Not tried: it needs structural plasticity and a patched kernel. |

## The way on

- A `Connect` takes two builds. If an edit removes nothing and adds only static projections, the first could be left out.
- Each large removed block is tried for each connection of its projection, so hundreds of them make a build slow.
- Each round of new plastic connections takes a synapse type, and types are never used again.
- A run that can grow has no replay. Brief checkpoints for scripts must begin a new anchor at each rewiring, and give `SpikeLog` the grown placement.
