# Bug 835: the model of a branch with a new `stream` refuses another `draws.stream`

**Found by.** A model that had not written the code, testing the latest fixes.

**How it showed.** A run of that `model.toml` with a new `draws.stream` exits with 2.

**Cause.** The branch stores its `stream` beside the `draws`, and since the fix of bug 770 the two must agree.

**Open**, and not tried.

**Test.** `test_the_model_of_a_branch_with_a_new_stream_takes_other_draws` in `tests/cli/test_draws.py`, an expected failure.
