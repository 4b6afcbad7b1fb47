# Bug 2558: a job on empty disks begins at 0 after its witness has moved

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** The job named the very folder that held its record.

**Cause.** A record moves under a random key, and only the old place pointed to it.

**Fix.** [The pointer](../witness-pointers.md) is rewritten by a move, and lies at the new place too.

**Test.** `a_job_finds_a_witness_that_has_moved` in `tests/cli/witness/test_pointers.py`.
