# Bug 559: one read error crashed `branch`

**Found** in 0.7.1 by a model that had not written the code, in its review of the design.

**How it showed.** `branch --model` died of SIGSEGV.

**Cause.** A failed read gave an empty document, whose missing `[simulation]` was then followed.

**Fix.** That of [bug 558](558-read-error-stores-an-empty-model.md).

**Test.** `tests/cli/disks/test_failed_calls.py`: `a_failed_read_of_an_origins_model_crashes_no_branch`.
