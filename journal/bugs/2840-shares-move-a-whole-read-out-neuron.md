# Bug 2840: shares move a whole read-out neuron

**Found** by a model that tested the planned room before its release, and had not written it. No release has it.

**How it showed.** Eight neurons had all learning synapses, on eight disks. Shares only a little above equal gave one process two of them, and the third checkpoint broke the planned budget.

**Cause.** `ShareLimit` took a disk's states to grow in proportion to its share, but neurons move whole.

**Fix.** It first set aside the room of two more neurons, or blocks, of each learning projection's targets. That was far too much for many populations, and [2862](2862-many-areas-are-never-balanced.md) has replaced it. Planning that room for everyone was the other way, but budgets from 0.10.0's `plan` would have failed.

**Test.** `test_shares_do_not_give_a_process_a_second_one_of_few_learning_neurons` in `tests/cli/disks/test_planned_room.py`.
