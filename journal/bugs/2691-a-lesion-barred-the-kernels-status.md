# Bug 2691: a lesion of a large rule barred the kernel's status

**Found** in 0.10.0 by a model that tested it and had not written it.

**How it showed.** After a `Disconnect` from a rule of 21 million connections, `GetKernelStatus()` and `num_connections` were refused.

**Cause.** The client listed the whole rule to count what its cuts had left.

**Fix.** For a rule that is too large to list, the program counts it with its `without`.

**Test.** `test_nest_long_loops.py`: `what_is_left_of_a_rule_is_counted_without_a_list`.
