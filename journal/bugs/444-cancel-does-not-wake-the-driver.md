# Bug 444: `cancel_exchange` did not wake the worker that waited for frames

**Found by.** A model that tested the fix of [bug 436](436-cancelled-process-relays-no-more.md).

**How it showed.** All processes had cancelled, one of them an interval earlier. Another worker of the later one stayed in `deliver`, so its parallel region never ended, and all waited out the progress timeout.

**Cause.** A failure woke the workers that slept for the one that relays. That one waited in the transport, for a frame that its peer would never send.

**Fix.** A failure interrupts that wait too. The interruption is kept until a wait takes it, so it cannot come too early.

**Test.** `SharedStream.CancellingWakesTheWorkerThatWaitsForAPeer`, which timed out before.
