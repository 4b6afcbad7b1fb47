# Bug 853: silencing a later twin whose rates begin with 0 shifts the first one's train

**Found by.** A model that had not written the code, testing the last fixes of 0.8.0.

**How it showed.** Twins had different delays, and the later one had the `rate_values` 0 and 200. A branch set both to 0, and the untouched first twin kept 7 of its 244 spikes. Release 0.7.1 keeps all.

**Cause.** Since the fix of bug 830, a silent twin's turn is as if none of its rates were 0. That is earlier than its turn in the origin, and can be before the first twin's.

**Fix.** The branch [stores the origin's first twins](../first-twins.md), so the present turns no longer count.

**Test.** The case `stepped` of `test_an_untouched_twin_keeps_its_train` in `tests/cli/branches/test_branch_twins.py`.
