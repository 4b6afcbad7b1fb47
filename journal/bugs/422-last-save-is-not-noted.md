# Bug 422: the save at an orderly end was often not noted

**Found by.** A model that tested the fix of bug 404.

**How it showed.** Hosts that link to one disk got an old backup of it, evicted the only host with the last save, and went on from the old step.

**Cause.** Only the agreement process noted saves, once in 0.4 s, and the launcher ended sooner.

**Fix.** The launcher notes the last one as it ends.

**Test.** `tests/cli/test_last_save.py`, which pauses the agreement processes before the last mark.
