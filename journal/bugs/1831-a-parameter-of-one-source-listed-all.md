# Bug 1831: setting a parameter for one source listed its whole `Connect`

**Found by.** The model that wrote it, in the times of `bench/rules/individual.py calls`. No release had it.

**How it showed.** One source took 30 times as long as ten. Beyond 20 million connections it would have been refused.

**Cause.** A single source became a list, so that a loop over single connections could share one section. That needs the link's own list.

**Fix.** Only links that are listed anyway do so.

**Test.** `tests/python/test_individual_synapses.py`: `test_blocks_and_whole_types_are_set_without_a_list_and_one_value_makes_a_type_fast_again`.
