# Bug 312: the fix of bug 35 refused ordinary edge files

**Found by** a model that tested that fix. No release had it.

**How it showed.** 5,000 rows below `kind source target weight delay distance` were refused as ambiguous, although all began with `exc`. So was the comment
`# source target weights delays` in a file with commas.

**Cause.** Only a first column of ids was watched for repeats, to bound the memory. And the plural passed for a unit.

**Fix.** Any first field is watched, up to as many as there are neurons, and a fraction under `weight` or `delay` is no row's name. A comment with another separator may
repeat the titles in the plural. Both rules were wider at first (bug 350).

**Test.** `EdgeMeaningTest.AFirstColumnThatRepeatsOrHasFractionsHoldsNoRowNames`.
