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

## The history of STDP targets

At first a target's spike history reached back to the last spike of the process's most silent source, so it grew by 4 bytes a
spike while one source stayed silent. With 2,000 targets at 130 Hz and 12 sources silent for 89 to 98 s:

| Design | Neurons' memory | Checkpoint | `spikemux weights` |
| --- | ---: | ---: | --- |
| Keep all since the most silent source's spike | 133 MB | 25.4 MB | NEST's |
| Potentiate a silent source's synapses at the horizon | One horizon; not measured | | Values that NEST's rule has not reached yet, so it was built and removed |
| Keep only the horizon after each source's last spike: **chosen** | 6.0 MB | 1.1 MB | NEST's |

The wrong guess was that the history must be contiguous. A source's trace counts as 0 after the horizon, so the spikes
between that and its next spike reach no weight. The stored form, gaps between steps, did not change: checkpoints load both ways.

A history now grows only when another source falls silent, by at most one horizon (560 ms by default), and that stretch is freed
when the source fires. Less cannot be kept without the second row's flaw or a second weight for each synapse. Windows are
pooled for the process; a set for each target would be tighter, but needs a pass over all synapses.
