# Bug 2321: a set dopamine weight was delivered beyond its bound

**Found** beside NEST 3.11 by a model that tested the mend of [2161](2161-a-set-dopamine-weight-shifts-its-types-others.md). No release has it.

**How it showed.** A script set a weight to 0, with `Wmin` 0, and the next spike had the weight -0.0048. With a `Wmax` of 60, it had 60.0048. NEST has 0 and 60.

**Cause.** The source's spike was held, and a spike of the target reached the synapse in the same step. The vector kernel had then taken the synapse to that step already, and clipped only those that it still had to move.

**Fix.** At a source's spike, it hands every synapse of the spared steps to the scalar code.

**Test.** `tests/data/pynest/dopamine_last_slice.py`.
