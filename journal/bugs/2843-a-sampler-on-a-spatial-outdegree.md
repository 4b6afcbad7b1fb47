# Bug 2843: a sampler on the targets of a spatial `fixed_outdegree` outgrows the plan

**Found** by a model that tested the planned room before its release, and had not written it. 0.10.0 has it too.

**How it showed.** `plan` gave 13.2 MB, and the run needed 54 MB.

**Cause.** The plan took that rule's synapses to spread evenly, to spare drawing them all.

**Fix.** It draws them, as for other spatial rules. If a recorder of weights has chosen only some of such a projection's neurons, `plan` and `rehearse` therefore draw the whole projection.

**Test.** `test_the_plan_holds_the_weights_of_the_targets_of_a_spatial_outdegree` in `tests/cli/disks/test_planned_room.py`.
