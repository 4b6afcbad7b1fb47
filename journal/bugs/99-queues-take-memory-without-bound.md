# Bug 99: the recipe for `SharedQueues` took memory without bound

**Found by.** A model that tested the library of 0.4.0 independently.

**How it showed.** A host that followed the reference grew by hundreds of megabytes, for 16 kB of items an interval.

**Cause.** `drain` kept all chunks for the draining worker, unless the host called `share_spare_chunks()`, which no
manual named.

**Fix.** `drain` shares a surplus, as `drain_full` did. The call is now optional.

**Test.** `SharedQueues.TakeLevelMemoryIfTheHostOnlyAppendsAndDrains`.
