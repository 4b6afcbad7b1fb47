# Bug 2161: a set dopamine weight shifts the others of its type

**Open.** Found beside NEST 3.11 by the model that mended [2160](2160-another-types-change-shifted-dopamine-weights.md). Release 0.9.0 has it too.

**How it shows.** A script set some weights of a dopamine type twenty times in 200 ms. Four others, which began at 50, ended 0.004 to 0.006 higher: one at 51.524 in place of 51.517.
NEST's others stay the same to the last digit, with a `deliver_interval` of 1 and of 100,000.

**Cause.** As in 2160. A type's synapses share one table, whose integrals up to the present are zeroed when it is settled. So it is settled whole. New parameters of the type settle it too.

**The way on.** Keep the table, and store each set weight less its drift over the held steps. That value can lie beyond a bound, above all if a weight is set to its bound, and each catch-up clips it.
So the clipping must rest during those steps, also in the vector kernels, and checkpoints must say so. The mend needs a new `known_mistakes`.

**Test.** `test_a_set_weight_leaves_the_others_of_its_type` is an expected failure.
