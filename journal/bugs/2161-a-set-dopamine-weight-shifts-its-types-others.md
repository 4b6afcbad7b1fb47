# Bug 2161: a set dopamine weight shifts the others of its type

**Found** beside NEST 3.11 by the model that mended [2160](2160-another-types-change-shifted-dopamine-weights.md). Release 0.9.0 has it too.

**How it showed.** A script set some weights of a dopamine type twenty times in 200 ms. Four others, which began at 50, ended 0.004 to 0.006 higher: one at 51.524 in place of 51.517.
NEST's others stay the same to the last digit, with a `deliver_interval` of 1 and of 100,000.

**Cause.** As in 2160. A type's synapses share one table, whose integrals up to the present were zeroed when it was settled. So it was settled whole, also for new parameters.
Besides, c stayed a slice behind, so a new `A_plus` met the target's spikes of that slice.

**Fix.** The table stays, and the synapses are caught up only to the spikes that have passed. `leading_to` then finds what to store, so that a synapse has the wanted weight and c in the script's present.
For new parameters, those are what the old ones give. A synapse that gets there anyway is left alone. NEST does much the same: a held spike makes it integrate backwards from the set weight, and clip there.

What is stored for a weight that is set to a bound can lie beyond it. So the table has one more number: the step until which such a weight is clipped only at its source's spike. The vector kernels hand those steps to the scalar code.
Without that number, a weight that was set to 0 would read back as one slice's drift. A weight beyond a bound cannot be the sign by itself, since first weights and new phases have such too.
A table that 0.9.0 has settled is an ordinary one whose integrals are 0, so it loads as it is. `known_mistakes` 5 covers this bug too.

**Limits.** A set weight mostly reads back exactly, for which c may move by 2e-11 of itself. One that is small beside a slice's drift reads back only to that drift's rounding.
This mend left [2320](2320-a-dopamine-weight-set-near-a-bound-read-back-wrong.md), [2321](2321-a-set-dopamine-weight-was-delivered-beyond-its-bound.md) and [2322](2322-held-spikes-met-the-old-dopamine-parameters.md).

**Tests.** `test_unrelated_changes.py`, `test_settled_dopamine.py`, and `tests/data/pynest/dopamine_changes.py` with NEST 3.11's weights.
