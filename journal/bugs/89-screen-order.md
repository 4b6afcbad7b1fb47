# Bug 89: two recorders printed to the screen one after the other

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** All lines of the first came before those of the second.

**Cause.** Each recorder printed a whole `Simulate`.

**Fix.** Their lines are merged in NEST's order: by slice and node, with a multimeter's in the slice after.

**Test.** `tests/data/pynest/recorders.py`, beside what NEST prints for it.
