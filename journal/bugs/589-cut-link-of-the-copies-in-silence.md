# Bug 589: a cut link that only copies take stopped all saves in silence

**Found** by a model that had not written the code, and tested the running cluster of 0.7.1. **It is open.**

**How it showed.** On six machines with `--evict-after 3`, the link of machines 1 and 4 was cut. After 65 s nothing was saved, nobody was evicted, and `status` said `running`.

**Cause.** A wait of the saver or the record was a stall only while the simulation stood still too, and that advances for 270 s beside an unfinished save. Only a stall names anybody or wakes the launchers.

**Test.** `an_end_of_a_cut_link_that_only_copies_take_is_evicted` in `tests/cli/test_cut_links.py`.
