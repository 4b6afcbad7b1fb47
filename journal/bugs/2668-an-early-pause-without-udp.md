# Bug 2668: without UDP, an early pause names healthy ranks

**Found** in 0.10.0 by a model that tested it and had not written it.

**How it showed.** Behind a firewall that let only TCP through, a machine's first rank was paused within 2 s of the start. The others named that machine's other ranks too.

**Cause.** The test of UDP took 2 s, stood still in an alarm, and was never repeated after one answer. Besides, a call by TCP to a rank that the caller had never met was only a greeting, which nothing followed up.

**Fix.** Each alarm tests UDP anew, at a rank whose signs of life come quickly, and takes 0.4 s for it. A rank that answers such a greeting is probed at once.

**Test.** `LargeRuns.NameExactlyARankThatIsPausedBeforeDatagramsAreKnownToBeBlocked`.
