# Bug 46: a damaged `run.json` of 0.2.1 ended the run early

**Found by.** It stood in the records of 0.4.0 as a limit, and a model that tested its folders repeated it.

**How it showed.** One flipped bit in the duration gave status 0 at a third of the run.

**Cause.** Format 1 has no checksum, and was believed.

**Fix.** Of the options only the duration changes the record. An unchecked one needs a second witness: the report, the
copy of the model if no later command has changed an option, or another machine. A machine with a witness wins over one
without. Otherwise the command asks for `--duration`, which costs a killed run of 0.2.1 with changed options that
option, once.

**Test.** `tests/cli/folders/test_identity.py`: `test_an_unchecked_duration_needs_a_second_witness`.
