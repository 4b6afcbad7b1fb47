# Bug 2627: recorded weights on hubs outgrow the planned budget

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** A recorder of weights on the hubs of an edge file, or on one population of a projection with gaps, needed up to 3.5 times the planned room.

**Cause.** The plan spread each projection evenly over its range of ids. A rehearsal had a second estimate of its own.

**Fix.** `recorded_synapses` answers for the room, the memory and a rehearsal. It goes by a projection's members. For the room it also counts the chosen rows of an edge file, which costs `plan` a further reading of it, and draws the synapses onto 100 of the chosen targets if `p` varies or a mask chooses them.
The memory goes by the file's survey, since every start of a run forecasts it.

**Test.** `test_the_plan_grows_as_fast_as_the_record_of_weights_on_hubs` in `tests/cli/disks/test_planned_room.py`.
