# Reading edge files

**Problem.** Edge files come from scripts and spreadsheets, may have tens of millions of rows, and are read by every
process. A form that is misread silently gives a wrong network, which is worse than a refusal.

**Design.** The header decides the separator and the columns; nothing is guessed from the rows. Rows are never kept:
one pass checks them and takes a digest of their values, and the wiring's pass must find the same digest.

| Reader, 10M rows (`bench_model`, a busy machine) | Plain | `1, 2, 3.5, 1.5` with CRLF | NumPy's `%.18e` |
| --- | ---: | ---: | ---: |
| A fast way for bare numbers, and the general splitter for the rest | 0.85 s | 3.7 s | 1.9 s |
| The fast way also skips leading spaces and unused columns (chosen) | 1.0 s | 1.1 s | 1.2 s |

The first guess was that padded files are small and may be slow. But a script that prints `", "` writes large ones.
The general splitter, about four times slower, is left for quotes and decimal commas. The other differences in the
table are within the machine's noise.

**From 10M unsorted rows to a network** took 3.0 s in `build_s`, after two surveys of 0.8 s each: of the original and of the run's
copy. The copy now takes over the original's survey. The largest cost was not parsing, as guessed, but a hash table that counted each
target's rows; a bitmap with running counts replaced it, for 1.1 s. Both remaining passes run on one core.

**Ambiguity.** `1,234` is read as a decimal only if another number in the file, such as `0,5`, proves that commas mark
decimals and none has a point. A row must have exactly the header's number of fields: a short row could be read, but a
missing middle field would then shift a weight into the delay. A missing weight column is refused and not given a
default, since `wieght` would otherwise pass as an extra column.

**Model files.** toml++ is compiled in with `from_chars` switched on. Debian's build goes through streams, whose 17
digits would turn 0.1 into 0.10000000000000001 in a run's copy of its model.

Since 0.6.0 the reader is that of [edge-grammar.md](edge-grammar.md), and a run keeps the rows in binary.
