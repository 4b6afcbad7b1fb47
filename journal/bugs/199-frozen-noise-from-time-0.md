# Bug 199: frozen noise differed if one trial started at time 0

**Found by.** A model that tried to break the fixes of the engine.

**How it showed.** Two `noise_generator`s with the same `draws`, from 0 and from 250 ms, were independent. No release
had it.

**Cause.** No current is sent in step 0, so the first one drew in steps 1, 11 and so on.

**Fix.** A `draws.start` of 0 counts as step 1 for noise.

**Test.** `tests/cli/models/test_draws.py`: `test_noise_from_time_0_is_repeated_too`.
