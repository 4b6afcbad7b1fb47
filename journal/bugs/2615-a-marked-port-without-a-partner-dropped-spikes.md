# Bug 2615: a marked port without a partner dropped spikes

**Found by.** A model that tested 0.10.0 and had not written it.

**How it showed.** A lone `inhibitory` port lost positive weights, and turned the sign of negative ones.

**Cause.** Each marked port was treated as half of a pair.

**Fix.** As in NESTML 8.3.0, a lone port gets the weights as they are, and an unpaired one beside others gets their sizes. The first was measured. The second is what its generated handler does, though in the two models that were tried it let no connection reach that port.

**Test.** `Nestml.AMarkedPortWithoutAPartnerGetsWeightsOfBothSigns`.
