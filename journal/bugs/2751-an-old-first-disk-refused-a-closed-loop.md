# Bug 2751: an old first disk refused a closed loop

**Found** by a model that tested scripts that go on, and had not written them.

**How it showed.** A script set a rate after each `Simulate`. Its job was told that the first machine's folder was old, although it had just got the newer answers. The job after that worked.

**Cause.** The script took the run over where the old answers ended. It tried that again after the fetch, without looking whether the new ones went further.

**Fix.** Each attempt to take over or end a run looks first.

**Test.** `tests/python/test_nest_missed_jobs.py`: `a_closed_loop_goes_on_with_an_old_first_disk`.
