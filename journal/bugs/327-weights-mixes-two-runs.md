# Bug 327: `weights` mixed two runs when another took the folder's name

**Found by.** A model that tested the fix of bug 257, which left it.

**How it showed.** The folder was moved while `weights` loaded the model, and another run took its name. The table had the first run's wiring with the second's weights, and the status was 0.

**Cause.** The checkpoint and the edge files are opened by the folder's name, after the model is loaded.

**Fix.** Before the first row, `run.json` must still name the same run. `traces` and `compare` check that too, when they load the model for a `weight_sampler`.

**Test.** `test_weights_are_never_those_of_the_next_run_of_the_folders_name` in `tests/cli/results/test_slow_readers.py`.
