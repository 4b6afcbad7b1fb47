# Bug 2565: a script that was killed as it went on cost all saved steps

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** The script was killed while its later job's program loaded the model. That program simulated the whole open call alone, and the next job began at step 0.

**Cause.** Without a request, a replay collected no events. So the answers ended before both checkpoints, which the next job had to take back.

**Fix.** The first rank stores a replay's events after the last stored ones, whether or not a script listens. A run whose script is gone within an open call now also stops there.

**Test.** `tests/python/test_nest_stored_answers.py`: `they_are_stored_after_the_script_has_died`.
