# Bug 2689: each new list of synapse parameters stayed in memory

**Found** in 0.10.0 by a model that tested it and had not written it.

**How it showed.** A loop gave 40,000 synapses a new `lambda` each. In 190 calls the script grew from 62 to 380 MB, and the simulator from 28 to 188 MB.

**Cause.** `TypeValues.set` only appended sections, also if they overrode earlier ones.

**Fix.** Whenever a key's sections have doubled, they are compacted to the distinct blocks and one list of the rows that still count.

**Test.** `test_nest_long_loops.py`: `later_values_of_synapses_replace_earlier_ones`.
