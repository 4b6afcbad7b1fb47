# Bug 548: all ports draw the same numbers if their expressions use the position

**Found by.** A model that had not written the code, testing model files of 0.7.1.

**How it showed.** The `tau_syn` of two ports had a correlation of 1.

**Cause.** Such expressions are drawn while the model is read, and that place used the list's key for every entry.

**Fix.** Each further entry that is drawn there gets its port's key. The first keeps the list's, so a model with only one keeps its values. Stored runs keep the old meaning as a [quirk](../quirks.md).

**Test.** `Positions.GiveEachPortRandomNumbersOfItsOwn`.
