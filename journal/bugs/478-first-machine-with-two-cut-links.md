# Bug 478: a first machine with two cut links evicts both far ends

**Found** by a model that checked the promises, in 5 of 5 tries, and in 0.7.0 too.

**How it showed.** Of five machines, the first could not reach two. Both were evicted. They held both copies of a state, so all exited with 3, although the other four could have gone on.

**Cause.** The first machine leads, and takes those that it cannot reach for silent. It has a majority without them, so it never asks which machine is an end of the most cut links.

**Fix.** The others tell the leader which of its missing machines they hear. A leader that finds the most cut links at itself leaves the lead to the next machine. [The design](../finding-cut-links.md) has the costs, and what failed.

**Tests.** `a_first_machine_with_two_cut_links_is_evicted` in `tests/cli/evictions/test_cut_links.py`, and the story of two cuts in the simulation of generations.
