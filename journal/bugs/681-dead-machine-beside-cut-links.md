# Bug 681: beside a dead machine, the first one evicted the far ends of its own cut links

**Found** before 0.8.0 by a model that had not written the code, and tested histories of faults.

**How it showed.** Of seven machines, the first could not reach 4 and 5, and machine 1 died. All three were evicted, in place of 0 and 1. They held all copies of a state, so the run stopped.

**Cause.** `Eviction::find_suspects` spared the machines that only the leader does not hear, but only if all silent machines were such. A dead one has no cut link, so it took the others with it.

**Fix.** Each silent machine is judged by itself. Those with fewer cut links than the worst end stay, and the others go together with that end. It costs nothing.

**Test.** `a_first_machine_with_two_cut_links_is_evicted_although_another_is_dead` in `tests/cli/evictions/test_second_faults.py`.
