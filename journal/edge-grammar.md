# One grammar for edge files, and rows in binary

**Problem.** The reader of 0.5.1 had 1,394 lines, most of them exceptions that each mended one misread file, and it still built wrong networks in silence.
A sorted file with a column of text gave 0 synapses from 800 rows. A ditto mark joined rows, and bugs 35 and 463 shifted columns. A run kept the user's text, so every fix
also had to keep the mistake for stored runs.

**Options.**

| Option | Verdict |
| --- | --- |
| Only RFC 4180 with the header first, and a converter for the rest | About 150 lines, but it refuses what R, NumPy and most European spreadsheets save. |
| A library for the splitting | Splitting was never the fault. |
| Refuse every further column between blanks | It ends bug 35, but refuses `numpy.savetxt` with a fifth column. |
| Nine rules, each of which refuses where a second reading is possible (chosen) | They are [listed below](#the-nine-rules). |

Three ideas replaced the exceptions.

- *The next row chooses the header.* Every line that may be a header is an offer, in each layout that programs write below it. The offers that the next row fits must agree.
  That covers sentences which name the columns, joined files, R's row names and NumPy's free header text.
- *The lines above the header are read again* once the header is known, since only then is it known what a row looks like.
- *A doubt about row names ends only if the shifted row is no connection.* Release 0.5.1 also ended it when a first cell repeated, which was a guess, and the rest of bug 35.
  The price is that a file between blanks, with a further column and only small whole weights, is refused.

A row that is commented out is still skipped if the mark stands before one of the four numbers, since `#3` is no number. Before a label or an index it has two readings.

**Binary rows.** The run keeps the four numbers as the text gave them, before the gain, so a branch can change the gain and the copy stays a model file. Keeping rounded
edges would have taken 16 bytes in place of 24, but lost both. The command that begins a run reads the text twice: it checks the model before it touches the folder, and then
writes the rows. A temporary file would have saved the second pass, but `/tmp` is often memory. The digest of the rows shows if the text has changed in between.

**Speed.** Splitting a line and then reading its numbers was 37% slower than 0.5.1 (2.62 s against 1.91 s for `plan` on 20M rows). Reading plain numbers while splitting
brought that level. Writing structs in place, where they had been written field by field and then copied whole, gained about a tenth. Skipping a gain of 1 gained nothing.
These are wall seconds, as medians of three alternating runs on two cores of a busy machine, where single runs differ by up to a third:

| File | `plan`: 0.5.1, now | `run` on 2 processes: 0.5.1, now |
| --- | ---: | ---: |
| 20M rows such as `1,2,87.125,1.5` | 1.91, 1.63 | 6.62, 6.56 |
| 20M rows of pandas, with an index and 17 digits | 2.38, 2.32 | 6.14, 6.34 |
| 4M rows of NumPy's `%.18e` | 0.75, 0.96 | 2.60, 1.89 |
| 4M rows with decimal commas | 1.44, 0.47 | |

So a first run is about level: what its ranks save, the second pass over the text costs. `plan` takes 20 MB with either.

**Checks.** `tests/model/edge_grammar_test.cpp` has the cases and three seeded properties. 3,000 seeded files, many of them mangled, also went through both real programs.
The new reader misread none, and 0.5.1 misread 109, all of which are now refused. The 2,355 that both read rightly gave the same rows and the same digest. Of the rest, 10 are newly
read, and 59 that 0.5.1 read rightly are refused. In those that were looked at, row names stood under a marked or padded header, or the header had two marks.

## The nine rules

A file has one reading under these rules, or it is refused with its line. [The manual](../docs/edge-files.md) has what a user needs of them.

1. The file is UTF-8 text, whose lines end in LF, CRLF or CR. Byte-order marks and empty rows are skipped.
2. A **header** names `source`, `target`, `weight` and `delay` once each, in any order and letter case. A unit may follow, as in `delay (ms)` or `weight_pA`. A later header replaces an earlier one. One that begins with three numbers may be a row, and is refused.
3. Cells are separated as in the header, by commas, semicolons, tabs, `|` or blanks. A cell may be in double quotes, which must close on the same line.
4. A **row** has one cell for each title, and after those only empty ones. Under a header in quotes, each row may begin with a name in quotes that has no title, as in R.
5. Numbers have decimal points or decimal commas, but not both in one file. A file whose only commas look like `1,234` is refused. Ids are whole, and may look like `1.0e+00`.
6. A line that begins with `#` or `%` is a **comment**, and so is a row with such a mark before its first number. If the line may be a row whose first cell is a label such as `#1f77b4` or an error such as `#N/A`, it is refused.
7. A comment that is a header counts as one if the next row fits it, with any of the separators. If that row also fits another header, the two must agree. Any other comment that lists the four names side by side must have them in the header's order.
8. Other lines above the first header are **titles**, and are skipped. One with three or more numbers as cells may be a row, and is refused.
9. A file is refused if its rows would also fit with a row name before them, because a further column may be empty.

Further columns, and comments right below the header, follow [a rule of their own](unused-input.md).
