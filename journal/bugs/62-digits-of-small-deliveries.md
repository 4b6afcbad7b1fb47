# Bug 62: small plastic deliveries lost their digits, and weights that cancel were not summed exactly

**Mended** by [the converter](../one-converter.md). A plastic run of 0.4.0 or earlier is now marked as doubtful, and goes on only with an option, on today's grid. The rest is as of 0.5.1.

**Found by** the model that tested the engine of 0.4.0.

**How it showed.** A weight of 1e10 with u = 1e-10 delivered 2 pA for 1. Onto `iaf_psc_delta`, 256, -256 and -7e-18 gave 0.

**Cause.** The grid left a plastic weight four bits below its float32's last, although nothing bounds how far it falls. And the two signs were added before
rounding only for populations that get doubles.

**Fix.** A model with plastic synapses has planes down to 2^-126, and their deliveries are rounded to that. The first plane and the quantum of static weights
are as before, so only deliveries that lost digits change. With several planes, every population whose potential jumps by given weights adds its signs first.

**Cost.** Blocks of sums of a plastic model take about four times the memory, and each delivery one comparison more.

Checkpoints hold sums by plane, so a stored run keeps the grid of its edition, and never becomes a mixture. It is refused by name if its parameters show that it
lost digits: a release of `U` or `u`·`x` with fewer than six, or given weights that cancel. A weight that has fallen far shows in no parameter, and 0.5.0 went on
with it. Now the old grid turns a delivery that it would change in the sixth digit into infinity, which stops the run at the same step on every layout,
with its saved steps kept. A run that is small enough is first simulated again in the reference, to judge its past.

Stopping at any lost bit was tried first: it ended a network with the default learning rule within 22 ms, for an error below that of its float32 weights. At six digits,
seven small plastic networks and `lognormal_learning` went on for 5 to 20 s without a stop.

**What remains.** A branch or a large run may have had such a delivery before, and none since. A checkpoint holds only the present weights and
traces, so only going through all of it again could tell. A replay of the synapses would do for a run that recorded every spike; that was not tried. Refusing all of them would lock out every right one.

**Tests.** `PlasticWeights.*`, `GivenWeights.ThatAFloat32HoldsAreSummedExactlyToo`, and `small-releases`, `cancelling`, `fallen` and `depleted` in `test_earlier_releases.py`.
