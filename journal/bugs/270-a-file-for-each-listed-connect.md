# Bug 270: with 20,000 listed `Connect`s, each `Simulate` took 20 to 35 s

**Found by.** A model that tried to break the fixes of scripts, as a lead.

**How it showed.** In 0.4.0 it took under 1 s.

**Cause.** Since the fix of bug 131 each list is a projection with an edge file of its own, and every run copies and
syncs each file.

**Fix.** A projection may name a `part` of an edge file, and more than 32 lists share one. On 4 cores of a busy machine,
such a `Simulate` now takes 5.5 to 7.2 s. That is what 20,000 `Connect`s by a rule took there in 0.4.0 (3.2 to 7.5 s):
the time to write, read and build so many projections. One projection for all lists, split when one is scaled, would be
as fast as 0.4.0 was. But the split changes how the smallest drawn weights are rounded, so the repeated past need not be
the one that the script has seen.

**Test.** `tests/python/test_nest_scaling.py`: `test_many_lists_share_one_file_and_each_can_still_be_scaled`.
