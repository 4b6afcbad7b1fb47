# Bug 707: after an undone `Simulate`, a kept run lacked the script's last changes

**Found** before the release of 0.8.0 by a model that had not written the code, in its test of the fixes for scripts.

**How it showed.** A script caught a Ctrl-C, set `I_e = 0` and ended well. Its only kept run stood inside the undone call, and a branch fired on.

**Cause.** Changes were left only for a run that was at the script's clock, and nothing started another.

**Fix.** Such a change starts the run anew at once, as a reading does. To wait for the script's end would miss a script that is killed. One that changes nothing more repeats nothing, so a Ctrl-C still ends it quickly.

**Test.** `tests/python/test_nest_parting.py`: `a_change_after_an_undone_simulate_is_kept`.
