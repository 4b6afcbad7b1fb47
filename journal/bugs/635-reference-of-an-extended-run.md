# Bug 635: the manual's check fails a right run that was extended

**Found by.** A model that had not written the code, testing the commands that give results.

**How it showed.** After `resume --duration`, the commands `reference run/model/model.toml --out ref` and `compare run ref` said "the records differ in length".

**Cause.** The stored model has the first duration, and an extension leaves it so.

**Fix.** If `reference` gets a run's own `model/model.toml` and no duration, it takes the duration from that run's `run.json`. To rewrite the stored model at each extension would have changed a checked file on every machine.

**Test.** `test_an_extended_run_equals_the_reference_of_its_stored_model` in `tests/cli/results/test_results.py`.
