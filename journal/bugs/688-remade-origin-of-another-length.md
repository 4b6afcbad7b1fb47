# Bug 688: `branch --resume` took a remade origin of another length for its own

**Found by.** A model that had not written the code, testing the fixes of the library and the readers.

**How it showed.** The origin was removed and made anew with half the duration. The same command then extended the old branch, with status 0.

**Cause.** Any step passed for a run in the origin's place, since the origin may have been extended. That also held for another run.

**Fix.** Another run must have the very step. An origin that was made anew and then extended is refused too, and `resume` still takes the branch.

**Test.** `test_an_origin_that_was_made_anew_with_another_length_is_not_the_origin` in `tests/cli/branches/test_branch_changes.py`.
