# Bug 478: a first machine with two cut links evicts both far ends

**Found** by a model that checked the promises, in 5 of 5 tries, and in 0.7.0 too. **It is open.**

**How it shows.** Of five machines, the first could not reach two. Both were evicted. They held both copies of a state, so all exited with 3, although the other four could have gone on.

**Likely cause,** from reading the code. The first machine leads, and takes those that it cannot reach for silent. It has a majority without them, so it never asks which machine is an end of the most cut links.

**Tests.** `tests/cli/test_cut_links.py` has the expected failure. `tests/promises/cases.py --only evicting_an_end_of_a_cut_link --seed 46`, which needs root, fails too.
