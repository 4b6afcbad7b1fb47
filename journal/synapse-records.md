# What a synapse costs

## The problem

NEST takes 25 to 35 bytes a synapse, so a third of that leaves 8.3 for everything. A weight, a target and a delay as
separate fields (4 + 4 + 2 bytes) are already too much.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Target and delay | Fixed fields of 4 bytes, or as many bits as this process needs | 2 to 4 bytes, chosen at the build: 6 bytes a static synapse on `cortex_62k` at 32 workers, 7 on the other models. Vector shuffles unpack any size. |
| `tsodyks2` state (u, x, last spike) | 20 bytes a synapse, as in NEST, or once a row | Once a row. It depends only on the source's spikes and the type. |
| STDP state | The same for K and the last spike | Once a row. The weight is a double, because a float32 would drop small updates. |
| Row state in a checkpoint | With every synapse (20 bytes beside a weight's 8), or with the source neuron | With the source. Its process keeps a copy, and all processes exchange these once, at a load. |
| Weights in a checkpoint | Transpose all at once (+5 bytes a synapse at the peak, over the limit), or in passes | Eight passes over the addresses, for an eighth of that memory. |

The byte counts are arithmetic from the layouts; only the chosen sides were built.

## A trade that was refused

A target's spike history must reach back to the last spike of its most silent source, so it grows while a source stays
silent: 4 bytes a spike. Applying such a source's potentiation early would bound it, and change no delivered weight. It was
built, then removed: `spikemux weights` would have shown values that NEST's rule has not reached yet.
