# Bug 2840: shares move a whole read-out neuron

**Found** by a model that tested the planned room before its release, and had not written it. No release has it.

**How it showed.** Eight neurons had all learning synapses, on eight disks. Shares only a little above equal gave one process two of them, and the third checkpoint broke the planned budget.

**Cause.** `ShareLimit` took a disk's states to grow in proportion to its share, but neurons move whole.

**Fix.** It first sets aside the room of two more neurons, or blocks, of each learning projection's targets. If that leaves none, the shares stay equal. The bound is pessimistic for many small populations, which then need more room to be balanced. Planning that room for everyone was the other way, but budgets from 0.10.0's `plan` would have failed.

**Test.** `test_shares_do_not_give_a_process_a_second_one_of_few_learning_neurons` in `tests/cli/disks/test_planned_room.py`.
