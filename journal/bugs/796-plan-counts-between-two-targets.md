# Bug 796: `plan` counted every neuron between a stimulus's first and last target

**Found by.** A model that had not written the code, testing the fixes of kept runs and models.

**How it showed.** 300 currents onto two distant neurons each were planned at 1,023 MB and took 27. `run` refused a larger such model. 0.7.1 has it too.

**Cause.** The forecast took the targets' range, although a group of neurons without a target keeps nothing.

**Fix.** It counts at most one group for each target.

**Test.** `test_stimuli_of_distant_neurons_are_not_planned_for_all_between` in `tests/cli/planning/test_memory.py`.
