# Bug 557: `post` delivers a synapse's spikes out of step order

**Found by.** A model that had not written the code, testing the library of 0.7.1.

**How it showed.** A list with the steps 9 and 4 of one source was delivered in that order.

**Cause.** `post` copied the list as it was, while the other paths sort as they pack.

**Fix.** A list that ascends neither by step nor by source is sorted. That costs one pass over each list.

**Test.** `Posting.ASourcesSpikesComeByStepHoweverTheyWereListed`.
