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
| Nine rules, each of which refuses where a second reading is possible (chosen) | See `docs/model-file.md`. |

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
brought that level. The rest was no parsing, as first guessed, but structs that were written field by field and then copied whole, which stalls the processor: writing them in
place gave 1.28 s against 1.47 s.

**Checks.** `tests/model/edge_grammar_test.cpp` has the cases and two seeded properties. A seeded comparison with 0.5.1 through the real programs is summed up below.
