# Bug 450: a tiny plastic delivery onto a potential loses its last bits

**Found by.** A model that tested the fix of bug 392.

**How it shows.** A `tsodyks2_synapse` of 1.1e-27 mV with u = 0.01 fires a neuron with that threshold in NEST, and not here.

**Cause.** Below 1.2e-38, the planes follow the given weights, with four bits of room for what a synapse makes of them. Nothing bounds how far that falls.

**Weighed, and not built.** Every plastic model onto `iaf_psc_delta` would need the planes of bug 392. `plan` shows their price: 1.7 GB in place of 0.2 GB for 100,000 neurons with delays up to 20 ms.
The size check would then refuse ordinary models, for digits below 1e-38 mV. Queues that carry tiny digits themselves would avoid that, and were not tried.

**Mended** by refusing such thresholds, as for [bug 392](392-tiny-jumps-lose-bits.md).
