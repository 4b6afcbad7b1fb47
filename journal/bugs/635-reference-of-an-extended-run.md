# Bug 635: the manual's check fails a right run that was extended (open)

**Found by.** A model that had not written the code, testing the commands that give results.

**How it showed.** After `resume --duration`, the commands `reference run/model/model.toml --out ref` and `compare run ref` said "the records differ in length".

**Cause.** The stored model has the first duration, and an extension leaves it so.

**Why it is open.** No fix was tried. Either an extension must rewrite the stored model safely on every machine, or `reference` must learn the run's end from its folder.

**Test.** `test_an_extended_run_equals_the_reference_of_its_stored_model` in `tests/cli/test_results.py`, an expected failure. It also shows that the check passes if `reference` gets `--duration`.
