# Bug 392: a tiny jump that equals the distance to the threshold did not fire

**Found by.** It was a lead of a model that tested scripts beside NEST 3.10.

**How it showed.** Eight `iaf_psc_delta` whose thresholds equal their weights of about 1e-27 mV all fire in NEST, and five did here. At 1e-22 mV all fired.

**Cause.** The sums had no digits below 1.2e-38, so a double below about 5e-23 lost its last bits.

**Fix.** For given weights onto a potential, the planes go up to 53 bits further. That alone mended the reference and the rings, but not the queues: their float32 parts cannot hold such digits, and the engine
parted from the reference at 1.3e-38. Those digits now go straight into their block. Forcing rings instead would have ruled out sharing by source.

**What failed.** At first every such weight asked for those planes. A model that tested this measured a Gaussian kernel of 20,000 neurons, whose tail is that small: 677 MB in place of 178, 916 MB of `plan` in place of 83, and about twice the time,
for digits that no ordinary neuron can show. So the planes now come only if all of a projection's doubles onto a population are tiny, and every other model keeps its grid. By the same rule, a stored run is refused by name.

**Mended for good** by a refusal: tiny weights beside larger ones, tiny float32 ones and [plastic deliveries](450-tiny-plastic-deliveries-lose-bits.md) still lost bits, so a new run
refuses a `V_th` within 1e-15 mV of `E_L`. A potential decays towards a threshold that equals `E_L`, so that one is allowed only with static weights of at least 1e-15 mV.
The tiny planes stay: a model with an ordinary threshold and a gain of 1e-30 has them too, and its stored sums and samples depend on them.

**Tests.** `GivenWeights.KeepAllDigitsDownToTheSmallestFloat32` (ten failures before), `NeuronGroup.RefusesAThresholdThatOnlyLostDigitsCouldDecide` and `tests/python/test_fine_thresholds.py`.
