# Bug 64: `traces` and `weights` trusted a damaged `saved-with.toml`

**Found by.** A model that tested the inputs and outputs of 0.4.0 independently.

**How it showed.** With that file of a branch lost or changed, they gave weights with other gains, and status 0.

**Cause.** Readers checked only `model.toml` against `run.json`, and took a missing file for no origin.

**Fix.** `src/cli/run_reader.cpp` checks each file of the model at the moment when a reader needs it. So `spikes` as
text still works beside such damage.

**Test.** `tests/cli/results/test_sampled_records.py`: the two tests in which a reader refuses.
