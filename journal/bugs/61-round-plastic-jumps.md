# Bug 61: onto `iaf_psc_delta`, a plastic synapse with a round weight delivered only float32

**Found by** the model that tested the files of 0.4.0.

**How it showed.** With w = 1 and u = 0.7, the jump was 0.699999988, and missed a threshold of 0.7 that NEST reaches.

**Cause.** A weight stayed a double only if no float32 held it. But what a plastic synapse makes of a float32 is none.

**Fix.** Every given weight of a plastic synapse onto a potential stays a double, also a learning one that starts at 0. Lists of doubles used 0 for "none", so
that one stands there as -0.

**Cost.** Such synapses take 8 more bytes, and their delivery about three times as long. Stored runs with such weights are refused by name, and can still be read.

**Tests.** `GivenWeights.ThatAreRoundAreReleasedAsDoubles`, `GivenWeights.ThatAreRoundAreLearnedAndDeliveredAsDoubles`, and `round-jumps` in `test_earlier_releases.py`.
