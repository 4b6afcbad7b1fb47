# Bug 34: edge rows were dropped as comments

**Found by.** A model that tested the inputs and outputs of 0.4.0 independently.

**How it showed.** A row that began with `#NV`, `#SPILL!` or a colour was skipped, with status 0.

**Cause.** Only seven English errors were known, and any other line with a `#` was a comment.

**Fix.** No list can hold every language. A line is refused if it has the header's fields, with numbers or further
errors in the other main columns. A blank or a quote after the `#` still makes a comment, and so does a number where the
first column is a main one. Before a first column of labels, `#0,1,2,3,4` could be either, and is now refused. A stored
run keeps the old reading, and goes on with the network that it began with.

**Test.** `tests/model/edge_meaning_test.cpp`: `ARowThatBeginsLikeACommentIsRefused`, which also holds each file to its
old rows under the rules of 0.4.0. `tests/cli/models/test_stored_edges.py` goes on with a folder of that release.
