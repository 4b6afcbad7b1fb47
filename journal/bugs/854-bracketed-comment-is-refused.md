# Bug 854: a harmless comment in brackets refuses an edge file

**Found by.** A model that had not written the code, testing the last fixes of 0.8.0.

**How it showed.** `# (int) (int) (float) (float)` or `# - - [pA] [milliseconds]` below the header is refused as a wrong unit. Release 0.7.1 loads both.

**Cause.** Since the fix of bug 831, any cell in brackets is a unit, and only `ms` and `msec` pass for the delay's.

**Fix.** A comment is a row of units only if one of its two cells is a known unit. `milliseconds` counts as ms.

**Test.** `test_a_comment_may_give_the_columns_types` in `tests/cli/models/test_edge_rows.py`.
