# Bug 188: a script cannot lengthen `tau_plus` after a long `Simulate` (open)

**Found by.** A model, by reading, while it mended bug 84.

**How it showed.** `SetDefaults` with a longer `tau_plus`, after more than 28 of the old one, is refused at the next
`Simulate`, with the advice to warm up with the longest. NEST runs it.

**Cause.** A run forgets a target's spikes that lie more than 28 `tau_plus` after a source's last one, and the longer
time constant would need them.

**Fix.** None yet. The runner would have to keep every stage's model, and repeat all from step 0 with a new key that
keeps those spikes longer.

**Test.** `tests/python/test_nest_interface.py`: `test_tau_plus_may_become_longer`, which is expected to fail.
