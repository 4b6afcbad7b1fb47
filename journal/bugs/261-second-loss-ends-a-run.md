# Bug 261: a second loss during the wait for an eviction ended the majority's run

**Found** by a model that tested the running cluster of 0.5.0.

**How it showed.** Of five machines, one died, and another some seconds later. With a `--timeout` close to `--evict-after`, all exited with 3.

**Cause.** The leader evicted only once every missing machine had had its time, while the ranks' timeout ran from the first loss.

**Fix.** Shortly before the shortest timeout of those present, the leader evicts the machines whose time is over, and keeps the others in the new
generation. Its ranks wait anew. The cost: the second machine is then evicted a whole `--evict-after` after the first.
Prolonging the ranks' timeout was rejected, since a machine that comes and goes could prolong it for ever.

**Test.** `tests/cli/evictions/test_majorities.py`: `a_second_loss_during_the_wait_for_an_eviction_ends_no_run`.
