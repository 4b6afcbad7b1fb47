# Bug 1405: a start that waits for its witness says that nothing is saved

**Found** before 0.9.0 by a model that had not written the code, and tested the witness.

**How it showed.** With etcd down, `resume` printed "saved until 0 ms" for a run that had saved 50 ms.

**Cause.** Progress lines had been left out while a rank waits for another, but not while it waits for the witness. A rank learns the saved step only from its recovery.

**Fix.** There is no progress line during that wait, which has its own.

**Test.** `a_start_that_waits_for_its_witness_denies_no_saved_step` in `tests/cli/witness/test_witness.py`.
