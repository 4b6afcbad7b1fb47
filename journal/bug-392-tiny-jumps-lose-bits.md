# Bug 392: a tiny jump that equals the distance to the threshold did not fire

**Found by.** It was a lead of a model that tested scripts beside NEST 3.10.

**How it showed.** Eight `iaf_psc_delta` whose thresholds equal their weights of about 1e-27 mV all fire in NEST, and five did here. At 1e-22 mV all fired.

**Cause.** The sums had no digits below 1.2e-38, so a double below about 5e-23 lost its last bits.

**Fix.** For given weights onto a potential, the planes go up to 53 bits further. That alone mended the reference and the rings, but not the queues: their float32 parts cannot hold such digits, and the engine
parted from the reference at 1.3e-38. Those digits now go straight into their block. Forcing rings instead would have ruled out sharing by source.

**Cost.** About two more planes, and a block for each pending window, in models with such weights.

A stored run keeps the grid of its edition. It is refused by name if even a projection's largest weight onto a population lost digits. Refusing more would lock out the tails of ordinary Gaussian kernels.

**What stays.** The manual's limit: a weight that is itself below 1.2e-38 is delivered as that size or more, unless it learns. Planes down to the smallest double would be about thirty.

**Tests.** `GivenWeights.KeepAllDigitsDownToTheSmallestFloat32` (ten failures before), `tests/python/test_nest_limits.py`, and `tiny-jumps` in `tests/cli/test_earlier_releases.py`.
