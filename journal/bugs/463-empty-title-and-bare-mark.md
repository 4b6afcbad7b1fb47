# Bug 463: a header with an empty first title and then a bare `#` or `%` shifts all columns

**Found by.** A model that tested the last fixes of 0.5.1. It is a remainder of bug 447. Release 0.5.0 has it too.

**How it shows.** An edge file has tabs, an empty first title, then the title `#` or `%`, and an empty last column. If its row numbers repeat, the synapse from 1 to 2 with weight 87 and delay 1.5
is built from 5 to 1 with weight 2 and delay 87, without an error. Without the empty last column, a right file is refused. Commas, or the title `#syn`, are read rightly.

**Cause.** `has_empty_first_title()` demands Latin letters after the mark. Such a line can also be an indented comment, so only the rows can tell.

**Why it is open.** No fix was tried.

**Test.** `an_empty_title_before_a_bare_mark_shifts_no_column` in `tests/cli/test_edge_titles.py`, which is expected to fail.

**Mended** in 0.6.0: [the grammar](../edge-grammar.md) refuses such a file. The test is now `tests/model/edge_grammar_test.cpp`.
