# Bug 2693: a run's own copies make a stop give up its save

**Found** in 0.10.0 by a model that tested it and had not written it.

**How it showed.** A machine of six processes sent at 1 Mbit/s, through a queue of 1.5 MB. After SIGTERM, the run gave up its last save "while waiting for ranks 6-11". With `--evict-after 5`, that machine was evicted in the last save.

**Cause.** Each process sent up to 4 MB of its copy at once. That filled the queue for 12 s, and every probe and every call of the launcher waited behind it.

**Fix.** A background stream to another machine has a window that begins at 16 KiB. It doubles with each round trip that it limits, and halves while one takes longer than 0.25 s. On a fast link that costs eight round trips, once for each peer and epoch.

Two other ways were weighed, and not built. A limit on the socket's pace comes too late, since the first burst fills the queue. Counting any piece from a machine as a sign of life of all its ranks would hide a paused one.

**Test.** `Liveness.ALongCopyBeginsWithLittleUntilThatIsAcknowledged`.
