# Bug 596: a machine with two cut links stays, and both its peers go

**Found** by a model that had not written the code, and tested the running cluster of 0.7.1.

**How it showed.** Of six machines, machine 1 could not reach 2 and 5. Machine 5 was evicted, and then machine 2.

**Cause.** The leader counts only the links on which ranks wait, one for each machine. So it sees a tie. Nobody tests the other links of the two ends.

**Fix.** Once there is a cut, all machines call its ends and tell the leader whom they miss. [The design](../finding-cut-links.md) has the costs, and what failed.

**Test.** `a_machine_with_two_cut_links_goes_although_the_run_uses_only_one` in `tests/cli/evictions/test_cut_links.py`. The simulation of generations has a story of two cuts.
