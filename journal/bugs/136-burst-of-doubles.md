# Bug 136: a burst of weights that stay doubles passed `plan`'s bound

**Found by** the model that tested the engine of 0.4.0.

**How it showed.** The burst took 298 MB, for a bound of 102 MB. With float32 weights it took 109 MB.

**Cause.** A double is queued as up to three items, and the plan counted one. It also left out the lists of the fired spikes, and subtracted the queues of the usual rate,
which a quiet network does not have.

**Fix.** The bound counts all three. Runs are unchanged.

**Test.** `test_a_burst_stays_within_its_bound`.
