# Bug 2845: a volley just before each save outgrows the plan

**Open.** **Found** by a model that tested the planned room before its release, and had not written it. 0.10.0 has it too.

**How it shows.** All inputs fire together at 10 Hz, 2 ms before each checkpoint, in a model with some learning. Two checkpoints fill the 12.5 MB of `plan --rate 10`, and the run stops. No result changes.

**Cause.** `Plan::input_bytes` takes the firing to be steady, but the room counts on it as the most.

**Fix.** None has been tried. Planning for a volley of all neurons would ask far more room of every model with long delays.

**Test.** `test_the_plan_holds_a_volley_before_each_save` in `tests/cli/disks/test_crowded_states.py` is a strict expected failure.
