# Bug 146: `leave()` threw among stand-ins

**Found by.** A model that tested the library of 0.4.0 independently.

**How it showed.** A host that was timed among `StandIns` ended with a `UsageError`.

**Cause.** `leave()` waited for confirmations, which stand-ins never send.

**Fix.** It waits for none among them.

**Test.** `StandIns.LetTheRankLeave`.
