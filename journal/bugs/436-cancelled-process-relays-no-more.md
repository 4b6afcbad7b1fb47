# Bug 436: a process that had cancelled relayed no more, and its peers hung

**Found by** a model that tested the library.

**How it showed.** A host's callback threw on one spike in every process, and each was to cancel, connect and do the interval again. From five processes on, where frames are routed, some never left
`deliver`, and all waited for the progress timeout.

**Cause.** Spikes are delivered early, so a callback can throw while its process still has frames to pass on. That process then waited in `connect()` for peers that waited for those frames.

**Fix.** While `connect()` waits in its first collective, it relays the frames of the exchange under way as they come. Completing that exchange first would hang where a peer has cancelled before it began.

**Cost.** None in an interval.

**Test.** `SharedStream.AProcessThatHasCancelledStillRelaysWhileItConnects`.
