# Bug 2360: a warning of slow copies contradicted itself

**Fixed in 0.10.0.** Found before its release by the model that ran [faults on real machines](../faults-on-real-machines.md).

**How it showed.** A run said that it could not make up for a lost disk within two minutes, and that this "would take about 117 s".

**Cause.** The decision counted the longest period between saves, and the printed time the last one.

**Fix.** The run warns only if the time that it would print is above the limit.

**Test.** `Forms.CallNoRecoveryExcessiveThatIsWithinItsLimit`.
