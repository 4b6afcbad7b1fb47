# Bug 59: samples with equal keys vanished

**Found by.** A model that tested the library of 0.4.0 independently.

**How it showed.** Of 360,000 samples that differed only in their value, about 359,956 were read back, with status 0.

**Cause.** Nothing checked the rule, and the reader took equal keys after a block's end for samples that it had given.

**Fix.** Equal keys are a `UsageError`: within a portion, between portions, and between processes when they are merged.
The reader drops samples only after it has opened another file, so stored records with equal keys are read whole. It
costs one comparison for each sample, in packing and in merging.

**Test.** `HostRules.SamplesWithEqualKeysAreRefused` and `StoredSamplesWithEqualKeysAreAllRead` in
`tests/checkpoint/host_rules_test.cpp`.
