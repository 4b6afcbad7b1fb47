# Bug 539: a second `branch --model` ignored an initial value in `--set`

**Found** in 0.7.1 by a model that had not written the code, in its test of the operator's tools.

**How it showed.** Of two trials in a row with `--model` and `--set population.E.params.V_m=-65`, the second began at −55.2 mV.

**Cause.** An exception skipped a `--set` that repeated the origin's. It served commands for 0.3.0, which had to repeat all overrides. The manual never had it.

**Fix.** The exception is gone. A command that still repeats an initial value now sets the state, and `branch` prints that.

**Test.** `tests/cli/branches/test_branch_files.py`: `an_initial_value_in_an_option_sets_the_state_in_every_branch_with_a_file`.
