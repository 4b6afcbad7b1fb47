# Bug 2084: a default froze generators

**Found by.** A model that had written none of this code, beside NEST. No release had it.

**How it showed.** After `SetDefaults("poisson_generator", {"frozen": True})`, new generators sent nothing. In NEST 3.11 they report `frozen` as false, although the default is kept. NEST rejects that default for a neuron, and here it froze them.

**Cause.** `frozen` became a value like any other, which nodes take from their model's defaults.

**Fix.** Such a default is refused, as in 0.9.0.

**Test.** Two rows of the table of refusals in `tests/python/test_nest_interface.py`.
