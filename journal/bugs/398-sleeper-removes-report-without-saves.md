# Bug 398: an evicted machine that woke removed the report of a run without saves

**Found** by a model that tested the fix of bug 382.

**How it showed.** With a shared folder and `--checkpoint-every never`, a host was paused as the ranks began. The others evicted it and finished. It woke and removed `report.json`, so
`status` said that the run had failed.

**Cause.** The fences of bug 382 compared only the last saved step, which stayed 0.

**Fix.** A rank neither removes nor writes the report if the folder has an epoch that is later than its own, and than any that was known at the terms.

**Test.** `one_that_froze_at_its_start_leaves_the_report_of_a_run_without_saves` in `tests/cli/evictions/test_evicted_machines.py`.
