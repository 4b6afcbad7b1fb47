# Bug 1152: a row of NumPy's types was refused as one of units

**Found** in the tests of 0.8.2 by a model that had not written the code, beside the fix of bug 1112. No release has it.

**How it showed.** `# int,int,np.float64,np.float64`, `float in ms` and `float64-ms` were refused.

**Cause.** Any word beside a type counted as a unit, and only some signs parted words.

**Fix.** A point and a hyphen part words too, and `np`, `numpy`, `in`, `single`, `half` and `short` are harmless. Any other word in such a row is still refused by name, since it may be a unit.

**Test.** `EdgeGrammar.ChecksARowOfUnitsInACommentBelowTheHeader`.
