# Bug 2569: a lost first disk, or one flipped bit, ended a script for good

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** The other disks had all saved state, but the script was told to choose another `--out`.

**Cause.** `answers.log` existed once.

**Fix.** It has a spare, and [a copy on a second disk](../scripts-after-any-fault.md#the-answers). A first machine that lacks the run or its answers gets them from the others, and `gather` takes them in.

**Test.** `tests/python/test_nest_stored_answers.py`: `one_disk_has_them_twice` and `another_machine_makes_up_for_the_first_disk` and `gather_takes_them_in`.
