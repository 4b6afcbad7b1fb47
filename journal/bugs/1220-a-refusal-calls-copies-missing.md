# Bug 1220: a refusal called copied folders missing

**Found** in the tests of 0.8.2 by a model that had not written the code. 0.8.0 and 0.8.1 have it too.

**How it showed.** After a crash of a run with `--evict-after`, two of three folders were copied to new disks. `resume` said that they were missing, and to keep them in the list.

**Cause.** The refusal is right, and the manual has it for a majority that is replaced: the originals may have gone on after they were copied. But neither the message nor the manual said that a copy counts as a replacement.

**Fix.** Both now say so. The run still needs `--accept-lost-steps`, so the finder's script, which demands that it goes on unasked, still fails.

**Test.** `a_refusal_says_that_copies_do_not_stand_for_a_majority` in `tests/cli/folders/test_copied_folders.py`.
