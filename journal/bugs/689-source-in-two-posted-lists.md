# Bug 689: a source's spikes in two posted lists came out of order

**Found by.** A model that had not written the code, testing the fixes of the library and the readers.

**How it showed.** Two workers each gave `post` one spike of the same source, and its synapse got the later one first.

**Cause.** Lists are read as they come, which is the purpose of `post`. Only the spikes within a list were sorted.

**Fix.** To sort across lists, every worker would have to wait for the slowest, and `contribute` does that already. So `post` throws a `UsageError` that names the source, and the tester's script can no longer make its case. That costs a lone process 8 bytes for each source, and an atomic exchange for each spike if an interval has several steps.

**Test.** `Posting.RefusesASourceInTwoListsOfOneInterval`.
