# Bug 38: `compare` said "equal" although samples differed

**Found by.** A model that tested the inputs and outputs of 0.4.0 independently.

**How it showed.** Two runs with other sampled weights of a type that does not learn were equal. So were two with other
potentials, if one recorder had one more quantity.

**Cause.** It compared only stored samples, by a key of the recorder's name and its whole list of quantities. Weights
that do not learn are not stored.

**Fix.** Potentials, currents and conductances are matched by step, neuron and quantity, in one pass over both records.
Weights are read as `traces` reads them, with their sources, and compared a target at a time. Neither depends on a
recorder's name. The cost: comparing sampled weights now draws their wiring, as `traces` does, and one step's samples
are held in memory.

**Test.** `tests/cli/results/test_sampled_records.py`: the two tests of `compare`.
