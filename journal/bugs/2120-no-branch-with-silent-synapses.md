# Bug 2120: a run with silent learning synapses could not be branched from a brief checkpoint

**Found by.** A model that read the code of [the brief input](../brief-input.md), and then ran random models through branches. It was in no release.

**How it showed.** `branch` ended with "a neuron's pending input does not follow from the spikes and the weights" if a learning type had `silent = true` and one of its spikes was under way. `resume` worked, and nothing was lost.

**Cause.** A branch passes the spikes in flight through synapses that it draws again, and those did not know of `silent`. The save had left them out, so the checksum failed.

**Fix.** `RedrawnSynapses` leaves them out too.

**Test.** `BriefInput.IsMadeWholeWithoutWhatSilentSynapsesWouldBring`.
