# Bug 35: a unit in a title shifted an edge file's columns

**Found by.** A model that tested the inputs and outputs of 0.4.0 independently.

**How it showed.** Below `source target weight (pA) delay`, rows with a row number were read with that as the source.

**Cause.** `(pA)` counted as a column, and so made up for the missing title. A header with tabs fell back to spaces too.

**Fix.** In a header with spaces, brackets, units and the known titles of two words are joined to their title, so such a
header now also works without row names. A header that another separator splits into four titles is never split at
spaces. A stored run keeps the old reading, and goes on with the network that it began with.

For an unknown title of two words the header cannot tell, and 0.5.0 took it for two columns. Refusing every header with spaces and a
further column would have refused ordinary files. So `RowNameCheck` lets the rows decide: a repeated first id, or a field that could be
no id, weight or delay after the shift, shows that there are no row names. A file that bears both readings to its end is refused as
ambiguous. That also meets a small file with two real further columns, and quotes in the header settle it.

**What remains.** Row numbers that repeat, as in two tables joined without the second header, or a row that is invalid only after the shift, leave the plain reading as the
only valid one, and it is taken. Those are the bytes of an ordinary file with two further columns, sorted by target. Letting most rows decide would refuse such files.
An expected failure in `tests/cli/test_edge_titles.py` shows it.

**Test.** `tests/model/edge_meaning_test.cpp`: `TheWordsOfATitleAreNoColumns`, which also holds each file to its old
rows under the rules of 0.4.0. `tests/cli/models/test_stored_edges.py` goes on with a folder of that release.

For unknown titles: `TitlesThatMayMakeUpForRowNamesAreRefused` and `tests/cli/test_edge_titles.py`.

**Mended** in 0.6.0: [the grammar](../edge-grammar.md) refuses such a file. The test is now `tests/model/edge_grammar_test.cpp`.
