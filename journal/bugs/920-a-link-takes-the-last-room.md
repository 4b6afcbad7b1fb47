# Bug 920: a link that only just fits takes the room of the next checkpoints

**Found by.** The model that fixed [bug 811](811-moving-slices-ignores-a-quota.md), sweeping the size of the quota.

**How it shows.** Under a quota below the stored weights, a run stores one last link. The next brief checkpoint is then refused, and so at each `resume`. With a slightly smaller or larger quota, the run goes on. No saved step is lost.
It showed in 5 of 40 cases where the system told no quota, and in 1 of 40 where it did. 0.8.0 stopped in 37 and 2 of them.

**Cause.** Where no quota is told, only a refusal shows the limit, and a saved link cannot be taken back. Where it is told, the likely cause is that `room_for_given_counts` gives back the slice that `find_room` holds for a link's spikes. We did not check that.

**Open.** No fix was built. Holding room during every save, as a move does, would add writes to all runs that store slices.

**Test.** `test_a_run_goes_on_whether_or_not_its_last_slices_just_fit`, whose second case is the expected failure.
