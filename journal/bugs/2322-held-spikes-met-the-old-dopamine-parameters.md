# Bug 2322: held spikes met the old parameters of dopamine

**Found** beside NEST 3.11 by a model that tested the mend of [2161](2161-a-set-dopamine-weight-shifts-its-types-others.md). The manual had a caveat for it. Runs of 0.9.0 with such a change are named for 2161 already.

**How it showed.** A source fired 0.8 ms before a script set `b` from 0 to 0.3. One ms later, a weight had risen from 30.334 to 30.541, and in NEST to 30.964. `tau_c` and `tau_n` did likewise.

**Cause.** NEST delivers that spike after the change. It integrates back to it and forwards again, both with the new parameters. Our table kept the old ones for those steps.

**Fix.** `Modulation::revise` adds to each held step what the new parameters change in NEST's backward integration, and the synapses are led to their present along that table. In 1,296 random synapses, the largest difference from NEST fell from 0.7 to 1e-10.
Backwards, a short time constant grows without limit. So a new one is refused if any of the old or new ones is below `min_delay`.

**Tests.** `tests/data/pynest/dopamine_last_slice.py`, and `test_a_new_time_constant_is_refused_if_one_is_shorter_than_a_slice`.
