# Bug 2559: a read-only witness counts as having no record

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** A job on empty disks began at step 0, and made a second witness in the home folder.

**Cause.** A read of a default folder that failed, or took 10 s, gave the same as one that found nothing.

**Fix.** A start whose disks name no witness is refused if a look for [a pointer](../witness-pointers.md) or a record fails, and waits if it hangs. `--new-witness` or `--accept-lost-steps` overrules that.

**Test.** `a_read_that_fails_is_no_sign_that_there_is_no_run` in `tests/cli/witness/test_pointers.py`.
