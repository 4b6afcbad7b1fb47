# Bug 1824: `plan` left out the factors of normalization

**Found by.** The model that wrote normalization, which noted the gap.

**How it showed.** A run with frequent rounds outgrew the `--disk-budget` that `plan` had printed, and stopped or stored no slices.

**Cause.** Brief checkpoints and links hold 8 bytes for each neuron and round, and the forecast did not count them.

**Fix.** It counts them with the logged spikes.

**Test.** `test_a_run_finishes_in_the_planned_room[normalized-budget]`.
