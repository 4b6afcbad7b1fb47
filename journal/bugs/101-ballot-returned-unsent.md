# Bug 101: a ballot that was returned unsent hung a stop

**Found by.** A model that tested the library of 0.4.0 independently.

**How it showed.** With `return ballot;` in `advance()`, the rank that was asked to stop did so alone, and all hung.

**Cause.** `run()` checked only that the result had the process's own votes.

**Fix.** Rank 0 always casts one bit and all others another, so only a real tally has both. The mistake is a
`UsageError` in the first interval.

**Test.** `HostRules.ABallotInPlaceOfTheTallyIsRefusedBeforeAnyoneVotes`.
