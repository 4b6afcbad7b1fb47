# Bug 2844: a focal input on a sheet outgrows the plan

**Open.** **Found** by a model that tested the planned room before its release, and had not written it. 0.10.0 has it too.

**How it shows.** A learning input reaches one region of a sheet, and each of 8 processes has one patch of it. `plan` gives 34.3 MB a disk, but three disks hold 53 MB, and the run stops at its second checkpoint. A process takes 66 MB of memory in place of 37 MB. No result changes.

**Cause.** `find_fullest` divides a rule's synapses evenly among the processes.

**Fix.** None has been tried. It could draw the synapses of a sample of targets, as it goes by a sample for an edge file. But every start of a run calls it several times, so that needs a cheap form.

**Test.** `test_the_plan_holds_the_checkpoint_of_the_patch_that_an_input_reaches` in `tests/cli/disks/test_crowded_states.py` is a strict expected failure.
