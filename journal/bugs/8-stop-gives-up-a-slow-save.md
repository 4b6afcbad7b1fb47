# Bug 8: a stop gave up a save that was only slow

**Found** by a model that tested 0.4.0 independently, in its test of the running cluster.

**How it showed.** After SIGTERM or Ctrl-C, a run whose last save took one machine 10 s longer than another ended as `failed`, and lost all
work since the save before.

**Cause.** The monitor gave up whenever `waiting_for` had named anybody for 10 s. That list also has ranks that answer and are only slow.

**Fix.** It gives up only if some rank has been silent or cut off for 8 s on end, within a wait of 10 s. So a rank that is named for a
moment costs no save either. The cost: a stop can now take up to `--progress-timeout`. A second Ctrl-C still ends it at once.

**Test.** `tests/cli/saving/test_endings.py`: `a_stop_waits_for_a_save_that_is_only_slow` holds one rank's sync for 14 s.
