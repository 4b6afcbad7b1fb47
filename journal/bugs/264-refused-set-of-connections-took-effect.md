# Bug 264: a `set` of connections that raised took effect for its earlier keys and `Connect`s

**Found by.** A model that tested what a modeller gets from 0.5.0.

**How it showed.** `set(weight=20.0, delay=0.01)` raised, and the new weight was simulated. A refused `rng_seed` left a
new `resolution` in force.

**Cause.** The fix of bug 166 held for one key of one `Connect`.

**Fix.** A `set` of connections restores all its links if it raises, and kernel attributes are all checked before any is
stored. Nodes are still set one `Create` or one dict after another: NEST 3.10 too keeps what it has set for the earlier
nodes.

**Test.** `tests/python/test_nest_refusals.py`.
