# Bug 2574: with small weights, a resume lost the spikes on their way to parrots

**Found** by a model that tested 0.10.0. 0.8.2 and 0.9.0 have it too.

**How it showed.** A plastic model in SI units lost 2,647 of 2,711 spikes in a resume, with status 0. A static one could not be branched with a gain: "would fire more than 16777216 times".

**Cause.** The limit of a neuron's sums follows from the weights, and leaves parrots out, whose sums count spikes. The update knew that, and checked a count against `max_multiplicity`.
Saving, loading and a branch's totals did not. Loading replaced a sum beyond the limit by the limit, so that the update would stop the run, and a parrot took that for its count.

**Fix.** `has_limited_sums` says which neurons the limit bounds, and all three ask it. The stored counts were right, so an old checkpoint now loads whole.
Giving the grid room for counts lost: it adds a plane to every such model, and old checkpoints would not vouch for their counts.

A stored run is doubtful if it has sums in its checkpoints, and a limit of at most 65,536 or the number of a parrot's sources. Nothing shows whether it was resumed.

**Tests.** `tests/cli/saving/test_counted_spikes.py`, which also draws units and unused types, and `tests/cli/releases/test_cut_counts.py`.
