# Bug 392: a tiny jump that equals the distance to the threshold may not fire (open)

**Found by.** It was a lead of a model that tested scripts beside NEST 3.10.

**How it shows.** Eight `iaf_psc_delta` whose thresholds equal their weights of about 1e-27 mV all fire in NEST, and five here. At 1e-22 mV all fire.

**Cause.** A delivery has no digits below 1.2e-38, as the manual has said since 0.4.0, so a double below about 5e-23 loses its last bits.

**Fix.** None was tried. It takes further planes in the engine's sums, as the library has since [bug 191](bug-191-digits-of-tiny-weights.md). Refusing such weights would refuse the tails of ordinary Gaussian kernels.

**Test.** `tests/python/test_nest_limits.py`, as expected to fail.
