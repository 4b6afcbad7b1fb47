# Bug 705: with a full `/dev/shm`, a caught refusal gave status 0

**Found** before the release of 0.8.0 by a model that had not written the code, in its test of the fixes for scripts. The fix of bug 625 had caused it.

**How it showed.** A script caught the refusal of `Disconnect`, simulated the connected network, and ended without a word.

**Cause.** The list of refusals and the program's messages were files in `/dev/shm`.

**Fix.** They are made by `memfd_create`, which needs no folder.

**Test.** `tests/python/test_nest_failed_calls.py`: `a_refusal_is_given_and_noted_although_all_folders_are_full`.
