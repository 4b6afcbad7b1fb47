# Bug 505: one error hid a copied folder for good

**Found** in 0.7.1 by a model that had not written the code, in its test of single disk errors.

**How it showed.** One `open` in a copied machine's folder failed. Every later `resume` asked for that folder, which was there.

**Cause.** The intake skipped what it could not read, and still noted the folder as taken in. The search for such folders also passed over any that gave an error.

**Fix.** `take_in` throws after a failed read, so no note is made, and the command stops with status 3. The search passes over only folders that are someone else's. A wrong note of 0.7.1 does no harm [any more](646-gathered-folders-are-not-asked-again.md).

**Test.** `tests/cli/disks/test_failed_calls.py`: `a_failed_read_hides_no_copied_folder`.

**Since 0.9.0,** only `gather` reads such a folder, and the test is `a_failed_read_hides_no_gathered_folder`.
