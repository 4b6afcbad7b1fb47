# Bug 783: a cut link that comes back slower is not dialled

**Found** before 0.8.0 by a model that had not written the code, and tested the guards against evicted and replaced machines.

**How it showed.** With `--timeout 18`, a fast link was cut for 14 s, and came back with a round trip of 80 ms. Both machines exited with status 3. No release has this bug.

**Cause.** The fix of [bug 598](598-two-cuts-one-timeout.md) renews a dial after 50 ms on a link that was fast, and closed the last one to do so.

**Fix.** Renewed dials overlap, and each waits 0.5 s, as in 0.7.1. When one connects, the unanswered ones are closed. It costs up to ten sockets for each cut link, and about 250 in a process.

**Test.** `SilentLink.IsDialledWithPatienceForASlowerNetwork` measures how long a renewed dial waits, since loopback cannot delay an answer. With a real delay between two tap devices, the run went on 0.5 s after the link was back.
