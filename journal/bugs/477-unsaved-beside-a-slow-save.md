# Bug 477: beside a slow save, more is unsaved than the 120 s allow for

**Found** by a model that checked the changed fault tests. **It is open.**

**How it shows.** The plan of a recovery counts 30 s of unsaved steps. The simulation goes on beside a save for up to 270 s, and until that save is complete, a fault goes back to the one before.
So saves that take T each leave up to 2 T unsaved. With the target's load on real machines, a lost disk cost 38 s of such steps.

**Why it stays.** The bound would need the simulation to wait for a save. It once did so after 18 s, and [on a slow network](../slices-on-a-slow-network.md) one interval then took 66 s.
And waiting saves no step sooner: after a fault, the run that waited and the one that went on load the same checkpoint. The first has only lost its time before the fault, and loses it without a fault too.
So this would meet the target's figure and make every such run slower. The mend is a save that takes less time, as by sending the slices apart from the checkpoint, which then need not wait for them. That was not tried.

**Tests.** `tests/cli/test_slow_disks.py` has the expected failure, which is strict, and counts only this symptom. `Running.GoesOnLearningBesideASaveThatTakesMinutes` pins today's choice.
