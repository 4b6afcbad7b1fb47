# Bug 795: a generator's stimulus did not always keep its name

**Found** before the release of 0.8.0 by a model that had not written the code, in its test of scripts and their kept runs.

**How it showed.** Two equal generators were one stimulus, and the script's last change set one rate. A branch that set that stimulus's rate to 0 printed the change and silenced nothing.
And a generator that `origin` armed again after its `stop` got a new name.

**Cause.** The fix of bug 703 passed a name on only from a stimulus that was still in the model and had exactly the same connections. Otherwise the ended one kept it, and counted as live while its last spikes were on their way.

**Fix.** A name belongs to a stimulus's first connection, and is remembered until `ResetKernel`. So when a group parts, the part with that connection keeps the name, and the others get new ones. Groups never join.

**Test.** `tests/python/test_nest_branch_stimuli.py`: `equal_generators_that_part_have_a_name_each` and `a_generator_that_is_armed_again_keeps_its_name`.
