# Bug 1763: in NESTML, `a or b and c` was read as `(a or b) and c`

**Found by.** A tester, comparing with NESTML 9.1.0. No release had it.

**How it showed.** `true or two > 3 and false` was false here, and true there.

**Cause.** NESTML's grammar has one level for both. But it prints them without brackets, so its C++ has the usual two.

**Fix.** `and` binds tighter.

**Test.** `Nestml.ExpressionsHaveTheirValuesAsConstantsAndInAStep`, which had held the wrong value.
