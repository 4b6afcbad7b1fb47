# Bug 68: `from_nest` took neurons out of a named population

**Found by.** A model that tested the inputs and outputs of 0.4.0 independently.

**How it showed.** With `populations={"E": neurons, "probe": neurons[:3]}`, `E` lacked three neurons.

**Cause.** The last name of a node won. Likewise, a name that was also its model's took in the unnamed neighbours.

**Fix.** A neuron has one population, so an overlap is refused with both names. Named and unnamed neurons never join.

**Test.** `tests/python/test_from_nest_names.py`.
