# Bug 1032: answers were lost on a full pipe that does not block

**Found by.** A model that had not written the code, testing the fixes of 0.8.1.

**How it showed.** If standard output was such a pipe, `compare`, `verify`, `models`, `status` and `plan` exited with 1 and printed nothing. The exports waited.

**Cause.** They printed through `stdout`, which takes EAGAIN for an error and drops its buffer.

**Fix.** All commands and the help print to `answers()`, a stream that writes as the exports do. It is buffered as `stdout` was, so a short answer is still one write, and `| head -1` raises no SIGPIPE.
Making the pipe block was rejected, since the caller shares that flag. Standard error is as before: a message to such a pipe is dropped, and the exit status stays right.

**Test.** `test_every_answer_waits_for_a_full_pipe_that_does_not_block` in `tests/cli/results/test_whole_exports.py`.
