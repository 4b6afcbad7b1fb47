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
