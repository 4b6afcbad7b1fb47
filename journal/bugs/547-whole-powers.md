# Bug 547: a whole power of a number is not whole

**Found by.** A model that had not written the code, testing model files of 0.7.1.

**How it showed.** `p = "target_index == 2**source_index"` gave 4 connections in place of 8.

**Cause.** `b**x` was computed as `exp(x * log(b))`.

**Fix.** A new operation multiplies where the exponent is whole and below 2,048, as a constant exponent does, and is unchanged elsewhere. Its range is computed as before, because the bound of `p` decides which random numbers a pair gets. An exponent that is surely continuous keeps the old terms and digest. Stored runs keep the old meaning as a [quirk](../quirks.md).

**Test.** `Expression.WholePowersOfANumberAreExact`.
