# Bug 2280: `plan` had no room for the traces of single synapses

**Found** by the model that compared `plan` with real runs of individual synapses. No release has it.

**How it showed.** For 3 million synapses with their own `U`, `plan` gave a `--disk-budget` of 3.5 MB and a peak of 26 MB. One checkpoint took 69 MB, and the process 459 MB.

**Cause.** It counted neither the arrays by slot, nor the own traces in a save and in a checkpoint.

**Fix.** `IndividualBytes` [counts all three](../planning-brief-checkpoints.md#individual-synapses).

**Test.** `test_values_and_traces_of_single_synapses_are_planned` in `tests/cli/planning/test_memory.py`.
