# Bug 1160: the first calls of a waiting machine dismiss one that comes late

**Found** by CI, where `a_replaced_machine_takes_no_saved_step_back[ab-paused in its start-backup]` failed in two of three runs.

**How it showed.** A run has stopped or ended. One machine is resumed and waits. Another has rebooted, and is resumed later. Now and then that one exits with 3 and says that the others have gone on without it, and the first waits on. No step is lost.

**Cause.** A launcher's state says how long ago the run last simulated. The transport keeps all messages for a peer until its first link is up, so the late machine got every call since the other's start. If it read the first call by itself, it took that call's age for the present one, and concluded that the run had simulated after its own command began. The first guess, a pause between writing a message and sending it, was wrong: no pause is needed. The age of the terms had the same fault.

**Fix.** A state is written only once its link is up. Until then the launcher sends one empty message, which opens the link. `Transport::has_link` tells it which case it is. It costs no time, since the state leaves in the same poll in which the link comes up.
Other delays still made an age wrong, which is bug [1162](1162-a-late-reader-is-dismissed.md).

**Test.** `a_rebooted_machine_that_comes_late_is_not_dismissed_by_the_others_first_calls` in `tests/cli/machines/test_slow_starts.py` passes the calls on one by one. It failed four times of four without the fix. The test that found the bug is unchanged.
