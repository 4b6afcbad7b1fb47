# Bug 62: small plastic deliveries lost their digits, and weights that cancel were not summed exactly

**Found by** the model that tested the engine of 0.4.0.

**How it showed.** A weight of 1e10 with u = 1e-10 delivered 2 pA for 1. Onto `iaf_psc_delta`, 256, -256 and -7e-18 gave 0.

**Cause.** The grid left a plastic weight four bits below its float32's last, although nothing bounds how far it falls. And the two signs were added before
rounding only for populations that get doubles.

**Fix.** A model with plastic synapses has planes down to 2^-126, and their deliveries are rounded to that. The first plane and the quantum of static weights
are as before, so only deliveries that lost digits change. With several planes, every population whose potential jumps by given weights adds its signs first.

**Cost.** Blocks of sums of a plastic model take about four times the memory, and each delivery one comparison more.

Checkpoints hold sums by plane, so a stored run keeps the grid of its edition, and never becomes a mixture. It is refused by name if its parameters show that it
lost digits: a release of `U` or `u`·`x` with fewer than six, or given weights that cancel. A learned weight that has fallen far shows in no parameter. Such a
stored run goes on, and delivers it to about 2^-28 of its first weight.

**Tests.** `PlasticWeights.*`, `GivenWeights.ThatAFloat32HoldsAreSummedExactlyToo`, and `small-releases` and `cancelling` in `test_earlier_releases.py`.
