# Bug 396: a machine that woke took in the machines of one lost disk

**Found** by a model that tested the fix of bug 378. Earlier releases have it too.

**How it showed.** Hosts 0 and 2 shared a disk. Host 3 was evicted, and then host 1, which was paused. Host 3 was taken back and saved further steps. The shared disk was lost, and
host 1 woke. Hosts 0, 1 and 2 went on from its old step.

**Cause.** Only a leader's proposal needed the votes of half. A machine without a vote followed any generation that a settled one offered.

**Fix.** Before it follows one that has run and lacks machines, it calls those of that generation, and must hear half of them with votes. That takes one more round of calls.

**What was weighed.** Asking only whether the offering machine has slept would miss one that was cut off.

**Left as it is.** A generation that the sleeper has only entered is followed as before, unless it names the emptied machine as a voter. That leaves a sleeper which stood still just
between its ranks' joining and its note of that, with emptied machines that had no vote before either. Nobody has shown that case.

**Test.** `a_sleeper_takes_in_no_lost_disk_that_held_its_generations_majority` in `tests/cli/test_shared_votes.py`.
