# Bug 832: in the library, a shorter list avoided the new secret

**Found by.** A model that had not written the code, testing the latest fixes.

**How it showed.** An application went from five machines to two, and grew again. The three that it had left out later took it back from step 1,800 to 600.

**Cause.** The rule of bug 782 stood only in the launchers.

**Fix.** Both now ask one function. `run()` still takes an earlier secret again if all disks are there, which the launchers refuse.

**Test.** `NewSecret.IsDemandedOfAListThatLeavesOutMostDisks`.
With the fix taken out again, the test was seen to fail.
