# Bug 427: `--shares auto` refused a layout over a share that it only tried out

**Found** by a model that tested the engine's limits. Release 0.5.0 has it too.

**How it showed.** Two hosts with 125,000 neurons each and delays of 3 s exited with 2, and said that 238,281 neurons for each worker were too many. `plan` and `--shares equal` accepted the layout.

**Cause.** To learn how far a process may grow, the launcher plans ever smaller shares, from 1.9 down. A plan that passes a limit of the engine throws, and nothing caught that.

**Fix.** Such a share does not fit, and the next smaller one is tried.

**Test.** `automatic_shares_refuse_no_layout_over_a_share_that_it_need_not_have` in `tests/cli/planning/test_memory.py`.
