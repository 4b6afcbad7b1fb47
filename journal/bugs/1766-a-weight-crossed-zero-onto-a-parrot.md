# Bug 1766: a NESTML rule's weight onto a parrot crossed 0 without stopping the run

**Found by.** A tester, reading `guarded`. No release had it.

**How it showed.** The run finished, and `weights` gave `inf` for a weight that had fallen just below 0. A rule with an upper bound would bring that back to its bound, unnoticed.

**Cause.** Such a weight is made infinite, so that the target's sum stops the run. A parrot sums no weights.

**Fix.** A rule in NESTML onto parrots is refused. A weight that crosses 0 within the run's last delay is still reported as infinite, as the manual now says. To end both, the learning kernels would need a way of their own to stop a run.

**Test.** `Nestml.AWeightThatChangesItsSignStopsTheRun`.
