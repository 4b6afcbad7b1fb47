# Bug 2524: a checkpoint with much pending input is larger than planned

**Found** by a test that gave runs their planned budget. Release 0.9.0 does the same.

**How it showed.** 2,000 neurons fired at about 85 Hz, each with 300 learning synapses whose delays were 1 to 40 ms. `plan` gave 6.65 MB for a process's whole checkpoint, which took 7.9 MB. With `--weights-every checkpoint`, the planned budget stopped the run at its third. With slices it was enough.

**Cause.** A whole checkpoint stores a sum of pending input for each plane of the grid, and the plan counted one for all planes. That it counted both signs in any model hid this while few cells were hit.

**Fix.** The plan counts the planes, of which each weight touches two, and the second sign only if a weight may be negative.

**Test.** `test_the_pending_input_of_fast_firing_and_long_delays_is_planned` in `tests/cli/planning/test_memory.py`.
