# Bug 35: a unit in a title shifted an edge file's columns

**Found by.** A model that tested the inputs and outputs of 0.4.0 independently.

**How it showed.** Below `source target weight (pA) delay`, rows with a row number were read with that as the source.

**Cause.** `(pA)` counted as a column, and so made up for the missing title. A header with tabs fell back to spaces too.

**Fix.** In a header with spaces, brackets, units and the known titles of two words are joined to their title, so such a
header now also works without row names. A header that another separator splits into four titles is never split at
spaces. An unknown title of two words in a file with spaces still counts as two columns: no reader could tell. A stored
run keeps the old reading, and goes on with the network that it began with.

**Test.** `tests/model/edge_meaning_test.cpp`: `TheWordsOfATitleAreNoColumns`, which also holds each file to its old
rows under the rules of 0.4.0. `tests/cli/test_stored_edges.py` goes on with a folder of that release.

What remains is shown by `tests/cli/test_edge_titles.py`, which is expected to fail.
