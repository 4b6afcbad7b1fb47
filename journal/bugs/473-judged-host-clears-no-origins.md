# Bug 473: after a crash in an old branch's first resume, no host clears its origins

**Mended** by [the converter](../one-converter.md). No origin is judged any more, so there is no verdict to lose. The rest is as of 0.5.1.

**Found by.** A model that tested the last fixes of 0.5.1. It is a remainder of bug 449.

**How it shows.** Two hosts hold a branch of 0.4.0, and only host 1 finds its origin. `resume` is killed when host 1 has written its `run.json`, and host 0 has not.
At the next one, host 0 exits with 2 and says that the run may be wrong, and host 1 waits out `--timeout`. A further try goes on.

**Cause.** `clears_origins()` gives false if `is_judged_with_origins()`. With equal revisions and epochs the terms take host 0's manifest, and `add_earlier_work` does not carry
the judgement over.

**Why it is open.** No fix was tried.

**Test.** `origins_stay_cleared_after_a_crash_in_the_first_resume` in `tests/cli/test_flawed_origins.py`, which is expected to fail.
