# Bug 835: the model of a branch with a new `stream` refuses another `draws.stream`

**Found by.** A model that had not written the code, testing the latest fixes.

**How it showed.** A run of that `model.toml` with a new `draws.stream` exits with 2.

**Cause.** The branch stores its `stream` beside the `draws`, and since the fix of bug 770 the two must agree.

**Fix.** The branch lists that stream as one of its `passed_streams`, which need not agree with the `draws`. The key is no part of the digest.
To drop the `stream` would have changed the digest, so that `branch --resume` no longer knew a branch of 0.8.0. A chain of branches could not have repeated its `--set` either.
The model of a branch that 0.8.0 made is still refused, since nothing in it tells which key was edited. The message now says to remove the `stream`.

**Test.** `test_the_model_of_a_branch_with_a_new_stream_takes_other_draws` in `tests/cli/models/test_draws.py`.
