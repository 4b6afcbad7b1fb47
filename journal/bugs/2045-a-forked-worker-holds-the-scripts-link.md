# Bug 2045: a forked worker holds the script's link to its run

**Found** in 0.9.0, by a model that tested scripts that are started again.

**How it showed.** With `--out`, `ResetKernel` never returned within a pool that was made after `Simulate`. And a killed script's run neither saved nor ended while its worker lived, so the next start waited for it.

**Cause.** A forked child closed the socket to the program, but not the one to its first rank. So that rank saw no hang-up.

**Fix.** The child closes both.

**Test.** `test_a_kept_run_ends_while_a_forked_worker_lives` in `tests/python/test_nest_going_on.py`.
