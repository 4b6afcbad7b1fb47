# Bug 585: an exception in a job left another worker waiting for frames

**Found by.** A model that had not written the code, testing the library.

**How it showed.** One process gave an interval up before it sent. On its peer, a worker's exception left a job of `Workers::run` while another worker waited for that frame. Both processes stood until the progress timeout, an hour by default.

**Cause.** Waiting workers asked `Workers::failure()` only until the exchange had begun. [Bug 444](444-cancel-does-not-wake-the-driver.md) had mended this for an explicit `cancel_exchange` alone.

**Fix.** The worker that waits for frames asks too, whenever it wakes, and then fails the exchange for all workers. Nothing wakes it for an exception, so that takes up to a quarter of a second. It costs a virtual call and an atomic load for each look. As after `cancel_exchange`, the application must then call `connect()`.

**Test.** `AbsentWorker.ThatHasThrownEndsAnothersWaitForAPeer`.
