# Bug 2659: a loop of `Connect`s met the limit of 4,096 sets

**Found** in 0.10.0 by a model that tested it and had not written it.

**How it showed.** 4,200 `Connect`s of one pair each, each with its own `U`, were refused. The same as arrays ran.

**Cause.** Only listed connections can share a type with individual parameters, and each such `Connect` is a rule.

**Fix.** If new rules have more than half of the allowed sets, they are listed, the smallest first and up to 20 million connections. Rules without draws need no program for that.

**Test.** `test_nest_long_loops.py`: `connects_with_parameters_of_their_own_meet_no_limit`.
