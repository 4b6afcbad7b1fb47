# Bug 262: a replacement with less memory made every other rank grow

**Found** by a model that tested the running cluster of 0.5.0.

**How it showed.** With uneven shares, a host was replaced by one that held only an equal share. The others peaked at up to 2.5 times the plan.

**Cause.** All measured their speed again, on an array as large as an equal share's wiring, while they still held their own.

**Fix.** They drop the wiring first. The cost: a rank whose share stays the same builds anew too.

**Test.** `tests/cli/placement/test_balance.py`: `a_replacement_with_less_memory_makes_no_other_rank_grow`.
