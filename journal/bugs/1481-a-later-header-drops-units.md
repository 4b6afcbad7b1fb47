# Bug 1481: a line above the header lost its units

**Found** before 0.9.0 by a model that had not written the code.

**How it showed.** Above a plain header, `source,target,weight (nA),delay` and `# columns: source,target,weight (nA),delay` were skipped. nA was read as pA, also in 0.8.2.

**Cause.** Units counted only in a comment with the very titles of the later header. All else passed for a sentence.

**Fix.** It no longer matters whether a line is a header. If it names all four columns, each known unit in it counts, and so does the word after `weight` or `delay` in the same cell, unless the header has it or it is known to be no unit. It must be the unit of its column, or the line is refused. So the remark `delay (axonal delay)` is refused too. A remark that does not name all four is still skipped.

**Test.** `SkipsNoUnitInALineThatNamesTheColumns` in `tests/model/edge_grammar_test.cpp`.
