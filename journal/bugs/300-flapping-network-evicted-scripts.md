# Bug 300: a network that came back for a moment had healthy hosts of a script evicted

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that tested what a modeller gets from 0.5.0.

**How it showed.** Between two outages, two of four hosts answered the roll call. The other two were then evicted.

**Cause.** Those answers made a majority, although their hosts were cut off again while the others' time ran out.

**Fix.** A host counts for the majority only if it has been heard since the others count as gone. An eviction between
two runs takes up to half a second longer.

**Test.** `tests/python/test_nest_lost_hosts.py`: `test_hosts_that_are_cut_off_again_make_no_majority`.
