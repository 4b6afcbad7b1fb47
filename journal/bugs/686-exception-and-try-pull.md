# Bug 686: an exception did not end another worker's loop of `try_pull`

**Found by.** A model that had not written the code, testing the fixes of the library and the readers.

**How it showed.** As [bug 585](585-exception-leaves-a-worker-waiting.md), with the guide's loop in place of a wait.

**Cause.** A poll looked for a worker's exception only until the exchange had begun.

**Fix.** Every poll that leaves the exchange open looks. That costs a virtual call and two atomic loads.

**Test.** `AbsentWorker.ThatHasThrownEndsAnothersLoopOfTries`.
