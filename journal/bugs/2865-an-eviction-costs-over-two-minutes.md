# Bug 2865: at the target's load, an eviction still costs over two minutes

**Open.** It is what the fix of [614](614-a-lost-disk-costs-minutes.md) left. **Found** on real machines, by the model that led the work on speed.

**How it shows.** A machine of 16 was lost with its disk after about eight minutes. [All three runs](../halving-the-full-size-run.md#a-lost-machine) lost more than the 120 s that `--recover-within` stands for. No result changes.

**Causes,** as far as the logs and each machine's load show them:

- The plan gives the replay all the time that the build and the unsaved steps leave. But a replay cannot begin a stage before its slices have come, and the cores were less than half busy in the first minute.
- In one run, the eviction undid the shares of a slow machine. The limit of a share is lower among fewer disks, so the former shares no longer fit, and all became equal. That machine then fetched half a share more, and was the only one that was fully busy.
- The two runs without a spare had not yet stored every slice once, so they replayed from step 1.

**Fix.** None has been tried. A shorter cycle of slices would make saving dearer, which is already over its 5%. Keeping the former shares as far as they fit would cost nothing.

**Test.** `Forms.LeaveASpareTheTimeToFetchItsWeightsToo` is an expected failure. It shows the first cause.
