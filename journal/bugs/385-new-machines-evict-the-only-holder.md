# Bug 385: new machines evicted the only one that had the saved state

**Found** by a model that tested the running cluster. Earlier releases have it too.

**How it showed.** A run of one machine was resumed on three with `--evict-after`, and the first was killed during the build. The two new ones evicted it, and
began at step 0 without a word.

**Cause.** A machine got its vote when its ranks joined, which is before the build and the recovery give it a mark. After an eviction the run refuses to go back
behind the survivors' marks, but they had none.

**Fix.** A member's state has the last saved step that it knows of. One whose folder has less when it takes the terms stores that it has no vote, and gets one only
when its ranks have loaded their state. So every majority has a mark of the last save. That covers new, emptied and old disks, and evicted machines that are taken back.

**What it costs.** While such machines build, the others alone must make the majority for an eviction. A vote only after the recovery, for all, would have ended every
eviction during a new run's first build.

**Test.** `tests/cli/evictions/test_new_voters.py`.
