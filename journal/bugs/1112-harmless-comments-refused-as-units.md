# Bug 1112: harmless comments below an edge file's header were refused

**Found** in the tests of 0.8.2 by a model that had not written the code, beside the fix of bug 1074, which caused it. No release has it.

**How it showed.** `# int,int,float (nS),float (ms)` and `# cortex data (Potjans 2014) (scaled down)` were refused.

**Cause.** A type was found only at the start of a cell's joined words, and closing up brackets gave prose the header's width.

**Fix.** Types are removed word by word, and NumPy's short names count. Brackets are closed up only in a row whose cells below the ids show that it is no prose.

**Test.** `EdgeGrammar.ChecksARowOfUnitsInACommentBelowTheHeader`.
