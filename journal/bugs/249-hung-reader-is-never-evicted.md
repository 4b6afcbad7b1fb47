# Bug 249: a machine that hung while it read its model was never evicted

**Found by** a model that tested the fix of bug 211, which caused it. No release had it.

**How it showed.** The healthy majority exited with 3 after `--timeout`, where it would have gone on without a dead machine.

**Cause.** Each answer of a reading machine began its silence anew, without a bound.

**Fix.** Its answers count for half of what `--timeout` exceeds `--evict-after` by. So it is evicted before the others give up. A machine that needs longer than that to read, about two and a half
minutes by default, is evicted too.

**Test.** `test_a_machine_that_hangs_in_checking_its_command_is_evicted_before_the_others_give_up`.
