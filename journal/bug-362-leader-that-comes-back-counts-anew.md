# Bug 362: a leader that comes back begins the wait for an eviction anew

**Found** by a model that tested the fix of bug 329. Earlier releases have it too. **Open.**

**How it shows.** Late in the wait for a dead machine, the leader is cut off for 2 s, or its agreement process is restarted. Nobody is evicted, and all exit
with 3 at `--timeout`. Nothing saved is lost.

**Cause.** It leads again as soon as it is heard, and goes by its own counts, which have begun anew. The followers' count never reaches it.

**No fix was tried,** for lack of time. The followers would have to send their count, which changes the protocol.

**Test.** The expected failure in `tests/cli/test_restarted_leader.py`, for the restart.
