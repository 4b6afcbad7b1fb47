# Bug 88: an `ascii` recorder's file had another name than in NEST

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** `spike_recorder-001-0.dat` for `spike_recorder-1-0.dat`.

**Cause.** The id was padded for the present number of nodes.

**Fix.** The padding is fixed when the recorder gets its backend.

**Test.** `tests/data/pynest/recorders.py`, beside what NEST prints for it.
