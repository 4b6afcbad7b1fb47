# Bug 648: a woken job put old options back, and removed the report

**Found** in 0.7.1 by a model that had not written the code, and tested the operator's tools.

**How it showed.** A `resume --duration 300` under `mpirun` hung at its start, and lost its locks. Another job finished 600 ms. When the first woke, the run became `failed`, and a plain `resume` was refused.

**Cause and fix** are those of [bug 519](519-woken-node-replaces-run-json.md).

**Test.** `tests/cli/folders/test_lost_locks.py`: `one_that_wakes_in_a_resume`. It uses a single machine, whose start is the same code.
