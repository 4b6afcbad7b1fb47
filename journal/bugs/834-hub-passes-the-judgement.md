# Bug 834: a hub passes the judgement of extreme conductances

**Found by.** A model that had not written the code, testing the latest fixes.

**How it showed.** An edge file led many strong synapses to one neuron. The run of 0.7.1 resumed unasked, and V differed by 0.0009 mV.

**Cause.** The estimate of [bug 662](662-old-run-with-extreme-conductances.md) gives each target the projection's mean number of synapses.

**Fix.** The judgement draws the connections, and adds up each target's own weights. It skips that if the mean is extreme already, or if a bound on each target's synapses and weights is not.
Runs that 0.8.0 has passed are [judged again](../one-judgement.md#a-second-release-with-mistakes).

**Cost.** The bound is loose for edge files and masks. Until such an old run of `iaf_cond_exp` is resumed, each command on it may draw its connections on one thread, 20 million at a time.

**Tests.** The three about hubs in `tests/launch/earlier_conductances_test.cpp`, and the cases `*hub*` in `tests/cli/releases/test_earlier_mistakes.py`.
