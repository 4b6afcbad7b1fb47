# Bug 1085: a clock that was set back hid a paused run

**Found** in 0.8.2's tests by a model that had not written the code. 0.8.1 had it too.

**How it showed.** All processes of a run were paused, and their machine's clock was then set back. `status` on that machine said `running`.

**Cause.** The fix of bug 1001 doubted a status from the future only if another machine had written it.

**Fix.** The reader's own machine gets the same doubt, and the same watch: such a rank is paused only if it writes nothing meanwhile.
The size of the difference alone would not do, since a healthy rank also seems to write in the future if the reader is delayed after it has read the clock.

**Cost.** That watch makes `status` take 2.5 s for such a run.

**Test.** `test_status_tells_a_paused_rank_from_a_healthy_one_if_their_clock_is_ahead` in `tests/cli/machines/test_clocks.py`.
