# Bug 187: a recorder whose `record_to` was switched away and back kept its events

**Found by.** A model that tested the clients of 0.4.0 independently, as a lead.

**How it showed.** NEST has none then.

**Cause.** Only `n_events = 0` cleared them.

**Fix.** Leaving `memory` clears them, and keeps the count, as in NEST. A multimeter's events have its
names only from the next `Simulate` on, as there.

**Test.** `tests/data/pynest/recorders.py`, beside what NEST prints for it.
