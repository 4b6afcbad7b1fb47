# Bug 263: an empty last column shifted all columns of an edge file from R

**Found by.** A model that tested the inputs of 0.5.0, with real R.

**How it showed.** Below five titles, the row `"1",3,4,5,2,""` connected 1 to 3, with status 0.

**Cause.** Empty fields at a row's end were dropped as padding before its row name was looked for.

**Fix.** Under quoted titles, R's form of a row comes first. Where an empty field may hide an unquoted name, or spaces swallow it, the rows
decide as in bug 35, and a file that bears both readings is refused. A stored run keeps its reading, so `run.json`
names a new edition and has format 4. Applying the new rules only when a run begins was tried first, and failed once a file read differently.

Two more forms of R's were refused, and are now read: a text before the first number, and joined files.

**Test.** `EdgeMeaningTest.AnEmptyColumnHidesNoRowNames`, which also holds the files to the rows that 0.5.0 read; and `tests/cli/test_edge_titles.py`.
