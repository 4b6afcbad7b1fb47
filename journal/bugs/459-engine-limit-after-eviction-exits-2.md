# Bug 459: a limit of the engine after an eviction counted as bad input

**Found by.** A model that tested the fix of bug 427.

**How it showed.** Three hosts ran 380,000 neurons with delays of up to 3 s, and one was evicted. The others exited with 2, and named neither the eviction nor the saved step. Nothing was lost.

**Cause.** The launcher plans the remaining hosts' memory. That plan throws if their shares pass a limit of the engine, and nothing caught it.

**Fix.** It counts as a layout that does not fit, like one that lacks memory: all exit with 3 and say so.

**Test.** `a_limit_of_the_engine_after_an_eviction_is_a_fault_and_no_bad_input` in `tests/cli/planning/test_memory.py`.
