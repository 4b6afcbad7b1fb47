# Bug 1421: a second header dropped the units above it

**Found** before 0.9.0 by a model that had not written the code.

**How it showed.** `# source,target,weight[nA],delay`, or such a comment with a row of units, was followed by the plain header. nA was read as pA, also in 0.8.2.

**Cause.** A header replaced all earlier ones, with their units and faults.

**Fix.** It takes over the units of one that has no title of its own, and that one's fault is refused. Any other may be a sentence, and is left to the rule of [bug 1481](1481-a-later-header-drops-units.md).

**Test.** `ARepeatedHeaderKeepsTheUnitsAboveIt` in `tests/model/edge_grammar_test.cpp`.
