# Bug 299: a machine that came back late and hung ended the majority's run

**Found** by a model that tested the running cluster of 0.5.0. It came with the fix of bug 211, and is what the fix of bug 249 left.

**How it showed.** A crashed machine got its command again shortly before `--evict-after`, and hung in reading the model. The others exited with 3.
So they did if it hung while it loaded the model, after it had met them.

**Cause.** Its launcher's answers began its silence anew, while the ranks' timeout had run since the crash.

**Fix.** A launcher whose ranks run also counts for how long another has had no working ranks, whatever else that says. A few seconds before the
timeout, such a machine is evicted. It does not lead meanwhile, so that somebody has been counting.

**Test.** `tests/cli/machines/test_slow_starts.py`: `a_machine_that_comes_back_late_and_hangs_is_evicted_in_time`.
