# Bug 2625: uneven machines outgrow the planned budget

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** With `--shares auto`, whole checkpoints and `plan`'s budget, two fast machines of three got 1.4 shares each, and the third checkpoint broke the budget.

**Cause.** The limit on shares had a formula of its own, 2.6 times the weights. It knew nothing of whole checkpoints, kept steps or static models. It also went by each machine's own disk alone, though the copies lie on others.

**Fix.** `ShareLimit` takes the states' room from the function that `plan` uses, and `plan` prints a room that holds the shares which it allows. The smallest disk limits all. [The design](../disk-budget.md#uneven-shares) has the options.

**Test.** `test_one_small_disk_limits_the_shares_of_all_whose_copies_it_may_get` in `tests/cli/disks/test_planned_room.py` fails with 0.10.0. The test before it, the drawn runs there and `LargestShare.*` guard the new rule.
