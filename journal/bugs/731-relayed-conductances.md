# Bug 731: old runs with extreme conductances from parrots or initial values went on unasked

**Found by.** A model that had not written the code, testing the fixes of models.

**How it showed.** A parrot relayed 8 kHz with weights of 160,000 nS, or a neuron began with 10^7 nS.

**Cause.** The estimate of [bug 662](662-old-run-with-extreme-conductances.md) counted one spike for a parrot, and no initial value.

**Fix.** A parrot counts as all that it gets within `tau_syn`, through two relays, and initial conductances are added. Stimuli that reach single neurons count by their share, so that thousands of them doubt no ordinary run. The test of that showed a further mistake: a stimulus's constant weight had counted as infinite.

**Test.** `tests/launch/earlier_conductances_test.cpp`.
With the fix taken out again, the test was seen to fail.
