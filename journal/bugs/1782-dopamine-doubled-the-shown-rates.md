# Bug 1782: dopamine synapses doubled the rates that a run shows

**Found by.** A model that tested the saving of learned weights before 0.9.0. No release had the bug.

**How it showed.** The progress line and `status` gave 24.5 Hz for a population whose record had 12.3 Hz. `--stop-above` goes by the same number. The record was right.

**Cause.** The meter counted in `gather_spikes()`, which a model with a `volume_transmitter` calls twice in an interval.

**Fix.** The callers count, once each.

**Test.** `test_a_run_with_dopamine_counts_each_spike_once` in `tests/cli/results/test_vitals.py`.
