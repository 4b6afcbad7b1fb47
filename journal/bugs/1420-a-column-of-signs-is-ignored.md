# Bug 1420: a column of signs was ignored

**Found** before 0.9.0 by a model that had not written the code.

**How it showed.** An edge file's column `sign` with `+` and `-` gave only excitatory rows. Columns with the titles `+/-`, `#` and `%` were ignored too.

**Cause.** Cells and titles were compared without their punctuation, so these counted as empty.

**Fix.** A cell is absent only in one of a few exact spellings. A dash is one only in a column that we know. A title is empty only if it is blank. `%` is no punctuation any more, so `weight (%)` is refused too.

**Test.** `PunctuationSaysSomething` and `AnUnknownColumnIsRefused...` in `tests/model/edge_grammar_test.cpp`.
