# Bug 685: an exception left another worker waiting, where rows are shared by source

**Found by.** A model that had not written the code, testing the fixes of the library and the readers.

**How it showed.** As [bug 585](585-exception-leaves-a-worker-waiting.md), with `Sharing::by_source` or the default that chooses it: both processes stood until the progress timeout.

**Cause.** The worker keeps its callback's exception until all have ended the hand-over. So it had not left the job, and the one that waited for a frame never heard of it.

**Fix.** That worker now cancels the exchange if it has not ended. Only the path of an exception pays for it.

**Test.** `AbsentWorker.WhoseCallbackHasThrownEndsAWaitInAHandOver`.
