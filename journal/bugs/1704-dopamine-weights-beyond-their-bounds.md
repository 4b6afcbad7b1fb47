# Bug 1704: dopamine weights beyond their bounds were clipped earlier than in NEST

**Found by.** A model that tested the learning rules before their release, against NEST 3.11.

**How it showed.** Weights were up to 0.02 from NEST's after narrower bounds, after a weight was set beyond them, and if one started there while c was not 0.

**Cause.** We clip such a weight at once. NEST clips it at its next visit or spike, and so loses the change until then.

**Fix.** All three are refused. Narrower bounds are refused even if no weight lies beyond them, since to know that would take reading all weights. Wider bounds give NEST's weights.

**Test.** `tests/python/test_nest_dopamine.py`: the tests with `bounds` in their names, and that of bug 1703.
