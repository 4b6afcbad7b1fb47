# Bug 2323: dopamine synapses were read and changed between NEST's visits

**Found** beside NEST 3.11 by a model that tested the mend of [2161](2161-a-set-dopamine-weight-shifts-its-types-others.md). Release 0.9.0 has no check for it either.

**How it showed.** After `Simulate(40.9)` and a new `A_plus`, a weight that began at 5 ended at 5.76, and in NEST at 6.62. With a `deliver_interval` of 100, a new `tau_n` at 40 ms gave 5.28 in place of 5.17. With one of 40, a weight at 100 ms read 5.76 in place of 5.59.

**Cause.** NEST's synapses are as of its last visit or their source's last spike. It reports that weight, takes a set one for that of then, and applies new parameters from then on. We use the script's present.

**Fix.** These calls are refused by name. Weights may still be read and set less than a slice after a visit, so that the default `deliver_interval` allows it at any time. They then differ by less than a slice's drift: 10.592 in place of 10.598.
A new `A_minus` acts only at a source's spike, and is always allowed. Rules in NESTML follow their text, and are not checked.

**Tests.** Those of `test_nest_dopamine.py` with `visit` in their names.
