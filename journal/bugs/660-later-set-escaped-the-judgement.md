# Bug 660: a script's later `set` escaped the judgement of its kept run

**Found** before the release of 0.8.0 by a model that had not written the code, in its test of the fixes of models.

**How it showed.** Under 0.7.1, a script set a short `tau_syn_ex` or a high `V_reset` after its first `Simulate`. `status` named no mistake. The first run went on unasked to other samples, and the second died in its first step, even once accepted.

**Cause.** The judgement drew the values of the first model only, and not those of the edits in the log.

**Fix.** `quirks_of_edits` applies each edit with the engine's own `Edit`, and tries the quirks on the neurons that it renews. The last model alone would miss a value that was taken back.
Until such a run is resumed, each command on it replays its edits once more, without simulating. An edit that today's checks refuse ends the search, so that the run still opens for reading.
Rounded weights are sought in the first and the last model only, since each search may take seconds. No test has a run whose last weights alone were rounded: listed weights that span nine powers of ten were not flagged.

**Test.** `tests/cli/releases/test_earlier_mistakes.py`: the cases `script-series` and `script-reset`, and the right run `script-current`.
