# Bug 577: a drawn lognormal with an extreme mean becomes a constant

**Found by.** A model that had not written the code, testing model files of 0.7.1.

**How it showed.** With `wiring = "by-source"`, `mean = -100` and `scale = 1e45`, every weight was 8.

**Cause.** The drawing kernel holds the power and the scale as float32, and clamped each by itself.

**Fix.** Such a projection is stored and not drawn, like any other that the kernel cannot do. Stored runs keep the old meaning as a [quirk](../quirks.md).

**Test.** `BySource.ALognormalKeepsItsValuesWhateverItsMeanAndScale`.
