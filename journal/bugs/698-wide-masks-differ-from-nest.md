# Bug 698: a model file's widest masks do not give NEST's connections

**Found** by a model that read the manual's changes since 0.7.1 beside that release's promises.

**How it showed.** With a circle of radius 0.5 on a wrapped 8 by 8 grid and no multapses, NEST 3.11 and a script connect some pairs twice, and a model file once. 0.7.1 promised NEST's connections but for three other faults.

**Cause.** The fixes of [bug 549](549-oversized-mask-misses.md) and [bug 550](550-full-mask-multapses.md). The manual also promises that a mask finds all neurons inside it, and that `allow_multapses` is obeyed. NEST does neither here, so no result keeps all three promises.

**Fix.** None, since it is no bug. The project's rule is that the manual's words hold for model files, also where NEST errs. A refusal would take away masks that the manual offers and that now work as it says. Scripts get NEST's connections.

**Test.** `tests/python/test_wide_masks.py` holds both results. Its expected failure is removed.
