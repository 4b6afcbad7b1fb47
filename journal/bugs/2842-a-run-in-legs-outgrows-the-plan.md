# Bug 2842: a run in legs outgrows the plan

**Found** by a model that tested the planned room before its release, and had not written it. 0.10.0 has it too.

**How it showed.** A run with `--keep-every` on uneven machines had the budget for its whole duration, and went there in five legs. The first took shares of 1.41, and the last ran out of room.

**Cause.** The room of the steps that later legs keep looked spare to the first.

**Fix.** No command knows how far a run will be extended. So with both `--keep-every` and a budget, shares take only the 3% that any room allows. Such a run balances little, even in a large budget. The other way was to plan for the worst legs, which by calculation asks about 1.8 times the room of everyone who keeps steps.

**Test.** `test_the_first_leg_of_a_run_leaves_the_room_of_the_steps_that_later_ones_keep` in `tests/cli/disks/test_planned_room.py`.
