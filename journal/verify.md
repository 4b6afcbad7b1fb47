# Verifying a run that the reference cannot hold

**Problem.** The reference needs 12 bytes or more for each synapse and has one thread, so no full-size run had been compared with it. Equal records on two layouts do not show an error that both layouts share.

**Choice.** A neuron's spikes follow from its sources' spikes and from draws that are keyed by the neuron. The record has the former. So the reference's `Network` now takes any subset
of the neurons: `reference` feeds it its own spikes, and `verify` the record's. The first wrong spike of a run is one whose inputs were all still right, and every later error of delivery shows in the same way, at its own target.

| Option | Verdict |
| --- | --- |
| A second, small simulator for single neurons | Not built. Each new model or stimulus would be written a third time. |
| Offsets for every source, as the reference had | 32 bytes a neuron during the build, for each worker. A bitmap with counts takes 2 bits. |
| Comparing the state in the last checkpoint too | Not built. It would catch deliveries that change no spike, but only the recent ones, and it needs every machine's part. |
| Branches | Refused. Their state comes from steps under another model, and the reference cannot load a checkpoint. |

`Verify.CatchesOneLostOrDoubledDelivery` has the engine run a network with one delivery less or more, and finds the very spike at which the records part.
