# Bug 589: a cut link that only copies take stopped all saves in silence

**Found** by a model that had not written the code, and tested the running cluster of 0.7.1.

**How it showed.** On six machines with `--evict-after 3`, the link of machines 1 and 4 was cut. After 65 s nothing was saved, nobody was evicted, and `status` said `running`.

**Cause.** A wait of the saver or the record was a stall only while the simulation stood still too, and that advances for 270 s beside an unfinished save. Only a stall names anybody or wakes the launchers.

**Fix.** If the main channel goes on while another channel has lacked a peer that answers no probe for 2 s, its next send waits until that peer answers. The run then stops as at any other cut, and the naming, the timeouts and the eviction need no new case. It costs one test of a flag for each send. Naming the ends while the simulation goes on was rejected: the ranks would report different done steps, and the eviction would throw that work away.

The first attempt looked only at the two public background channels, and missed those of the saver and the record. The test of bug 467 caught that.

**Test.** `an_end_of_a_cut_link_that_only_copies_take_is_evicted` in `tests/cli/evictions/test_cut_links.py`. `Liveness.StopsAllAndNamesBothEndsOfACutLinkThatNoSpikesTake` covers the library.
