# Bug 2637: a first machine whose link flaps bars both the eviction and the timeout

**Found** in 0.10.0 by a model that tested it and had not written it.

**How it showed.** One of five machines died, and the first one's link was down for 2 s in every 7 s. After 72 s the run had neither evicted nor given up.

**Cause.** Only the leader counted, and it needed a quorum for 10 s on end. Its deputy dropped its counts whenever it came back. Meanwhile an eviction was expected, which stopped the timeout's clock.

**Fix.** Every launcher counts, and any may propose in its turn. The time for which enough machines have missed one adds up across outages. The timeout's clock stands still for an expected eviction no longer than any eviction can take.

**Test.** `Agreement.AFirstMachineWhoseLinkFlapsBarsNoEviction` and `Agreement.MachinesThatComeAndGoDoNotPutTheTimeoutOffForEver`.
