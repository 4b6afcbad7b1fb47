# Bug 188: a script could not lengthen `tau_plus` after a long `Simulate`

**Found by.** A model, by reading, while it mended bug 84.

**How it showed.** `SetDefaults` with a longer `tau_plus`, after more than 28 of the old one, was refused at the next
`Simulate`, with the advice to warm up with the longest. NEST runs it.

**Cause.** A run forgets a target's spikes that lie more than 28 `tau_plus` after a source's last one, and the longer
time constant would need them.

**Fix.** A model's `longest_tau_plus` keeps those spikes for later branches, and changes no result. At a script's first
longer `tau_plus`, all its stages are simulated again from step 0 with that key at `inf`; for that, a learning network's
past stages stay in the temporary folder. It costs that one repetition, and from then on 4 bytes for each target spike
since the oldest last spike of a source. NEST keeps those too. Setting the key for all scripts would have been simpler,
but would let every learning script's checkpoints grow.

**Test.** `tests/data/pynest/longer_tau_plus.py`, beside what NEST prints for it. `tests/cli/branches/test_branch_keys.py` tests the
key.
