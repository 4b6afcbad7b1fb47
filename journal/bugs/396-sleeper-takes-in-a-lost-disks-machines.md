# Bug 396: a machine that woke took in the machines of one lost disk

**Found** by a model that tested the fix of bug 378. Earlier releases have it too.

**How it showed.** Hosts 0 and 2 shared a disk. Host 3 was evicted, and then host 1, which was paused. Host 3 was taken back and saved further steps. The shared disk was lost, and
host 1 woke. Hosts 0, 1 and 2 went on from its old step.

**Cause.** Only a leader's proposal needed the votes of half. A machine without a vote followed any generation that a settled one offered.

**Fix.** Before it follows one that has run and lacks machines, it calls those of that generation, and must hear half of them with votes. That takes one more round of calls.

**What was weighed.** Asking only whether the offering machine has slept would miss one that was cut off.

**A generation that was only entered.** A host can die or stand still between its ranks' joining and its note of that. The generation has then run without its knowing, and the emptied machines
revived it, with that host as their leader too. So a leader now needs half of every generation that one of its members has entered, beside the last that ran. A machine without a vote
asks for half of such a one too, unless the terms were drafted with this very launcher, so that no predecessor can have run in it. Both rules only forbid more.

**What that costs.** If a generation took back so many new disks that they were most of it, and all crash before it runs, they wait for the missing machines or a shorter list.

**Tests.** `a_sleeper_takes_in_no_lost_disk_that_held_its_generations_majority` in `tests/cli/test_shared_votes.py`, and `a_generation_that_one_has_only_entered_is_not_revived_by_a_lost_disk` in `test_rejoining.py`.
