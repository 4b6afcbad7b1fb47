# Bug 2844: a focal input on a sheet outgrows the plan

**Found** by a model that tested the planned room before its release, and had not written it. 0.10.0 and 0.11.0 have it.

**How it showed.** A learning input reaches one region of a sheet, and each of 8 processes has one patch of it. `plan` gave 34.3 MB a disk, but three disks held 53 MB, and the run stopped at its second checkpoint. A process took 66 MB of memory in place of 37 MB. No result changes.

**Cause.** `find_fullest` divided a rule's synapses evenly among the processes.

**Fix.** Reading a model already sampled 128 targets of each mask or kernel, for the number of its synapses. If those differ much, it now samples more, until 256 count or 32,768 are tried. The plan then treats that sample as it does an edge file's.
The first estimate stays as it was for everything else, so no layout changes.

Four regions, on 3, 8 and 24 processes, had a largest checkpoint of 0.90 to 1.01 times the plan. Before, it was 0.8 to 28 times. Three of the four were tried only after the fix.

**Cost.** Reading the model takes about 17 ms more for each such projection, and nothing for an even one.

**Test.** `test_the_plan_holds_the_checkpoint_of_the_patch_that_an_input_reaches` in `tests/cli/disks/test_crowded_states.py`.
