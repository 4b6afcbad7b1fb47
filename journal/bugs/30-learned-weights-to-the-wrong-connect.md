# Bug 30: learned weights went to the wrong `Connect`

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** Two `Connect`s that joined one pair with one delay got each other's weights.

**Cause.** Ties were broken by the order of the calls, but the program lists by projection, and rules come first.

**Fix.** `Wiring.parts` has the order of the projections.

**Test.** `tests/data/pynest/changing_weights.py`, beside what NEST prints for it.
