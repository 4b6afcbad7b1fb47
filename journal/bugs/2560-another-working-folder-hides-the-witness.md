# Bug 2560: from another working folder, the witness is not found

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** With a secret on each machine, the record lay in the first command's working folder. A command from another one began at step 0.

**Cause.** The places to search came from the present command alone.

**Fix.** [The pointer](../witness-pointers.md) in the home folder names the place. What is left is [2863](2863-a-start-that-reaches-no-pointer.md).

**Test.** `a_job_finds_the_witness_from_another_working_folder` in `tests/cli/witness/test_pointers.py`.
