# Bug 1271: a worker that had only pickled functions lacked the command's options

**Found** in the tests of 0.8.2 by a model that had not written the code. No release has it.

**How it showed.** With `--out`, such a worker kept no run, and the status was 0.

**Cause.** That of bug [1270](1270-a-pickled-function-misses-the-kernel.md).

**Fix.** The same.

**Test.** The same.
