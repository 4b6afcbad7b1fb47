# Bug 206: an edge file's wrong unit was ignored in a repeated `#` header, or in another script

**Found by** a model that tested the fixes of bugs 36 and 140. Release 0.4.0 had it too.

**How it showed.** In two joined files, the second's `weight (nA)` was read as pA, and its swapped columns stayed swapped. `weight (нА)` passed for `weight`.

**Cause.** A title with an unknown unit names no column, so its line passed for a comment. And titles are matched by their ASCII letters alone.

**Fix.** A comment that has as many titles as the header and names all four columns is refused if its units are unknown. A weight's or delay's title with letters of
another script names no column. Stored runs read their files as before.

**Test.** `EdgeMeaningTest.AnUnknownUnitIsRefusedInARepeatedHeaderAndInAnyScript`.
