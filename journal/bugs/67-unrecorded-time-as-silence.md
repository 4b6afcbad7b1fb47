# Bug 67: `plot` and `to_neo` counted a branch's unrecorded time as silence

**Mended** by [the converter](../one-converter.md). Readers now refuse rates in steps of which the branch's own files do not tell. The rest is as of 0.5.1.

**Found by.** A model that tested the inputs and outputs of 0.4.0 independently.

**How it showed.** Neurons that fired at 62.7 Hz throughout were shown with 24.9 Hz, if the origin had recorded only a
tenth of them.

**Cause.** All steps were divided by the branch's number of recorded neurons.

**Fix.** Rates are divided by the neurons that were recorded in each step, from the same past as in bug 65 and with its
limit for old branches, but [one origin further back](393-facts-of-two-branches-back.md). The plot says up to when there were fewer. The binary export names these stretches, and each
train of `to_neo` starts where its neuron's record does.

Where a folder shows an origin that it cannot tell of, and that one is gone, those steps are marked as unknown, and new branches inherit the mark. `plot` and `to_neo` refuse them and say where to begin.
The record cannot stand in: a neuron that was not recorded is like one that was silent.

**What remains.** The refusal also meets branches that changed no recorder. And a branch that 0.5.0 made of such a run, or 0.4.0 of a branch of 0.3.0, has the later recorders without a mark, like one that has the right ones.

**Test.** `test_the_plot_counts_no_unrecorded_time_as_silence` and `test_the_plot_refuses_steps_of_which_only_lost_origins_tell_what_was_recorded` in `tests/cli/results/test_sampled_records.py`, and
`tests/python/test_trains.py`. The two remainders are expected failures in the first file: `test_the_plot_of_a_line_that_changed_no_recorder_needs_no_origin` and
`test_a_branch_of_release_0_5_0_counts_no_time_that_its_lost_origins_did_not_record`.
