# Bug 834: a hub passes the judgement of extreme conductances

**Found by.** A model that had not written the code, testing the latest fixes.

**How it showed.** An edge file led many strong synapses to one neuron. The run of 0.7.1 resumed unasked, and V differed by 0.0009 mV.

**Cause.** The estimate of [bug 662](662-old-run-with-extreme-conductances.md) gives each target the projection's mean number of synapses.

**Open**, and not tried. It is the third gap in that estimate, so the judgement should draw the connections instead.

**Test.** `EarlierConductances.AHubCountsWithAllOfItsSynapses`, an expected failure.
