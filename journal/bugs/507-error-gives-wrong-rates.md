# Bug 507: one error gave `stats` wrong rates, and `compare` the wrong verdict

**Found** in 0.7.1 by a model that had not written the code, in its test of single disk errors.

**How it showed.** `stats` printed 25 Hz for 100 Hz. `compare` passed runs with swapped names, and failed equal ones.

**Cause.** An unreadable `run.json` counted as none, and an unreadable model as empty.

**Fix.** With [the reading layer](../reading-layer.md), the reader takes the spare of `run.json`, or stops with status 3.

**Test.** `tests/cli/disks/test_failed_calls.py`: `a_failed_read_gives_no_wrong_rates` and `a_failed_read_turns_no_verdict_of_compare`.
