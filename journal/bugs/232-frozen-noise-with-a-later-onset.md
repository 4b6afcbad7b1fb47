# Bug 232: frozen noise differed if a trial counted from 0 and its noise began later

**Found by** a model that tested the fix of bug 199, which caused it. No release had it.

**How it showed.** Two trials with the same `draws` and noise from 50 ms into each had independent noise.

**Cause.** A `draws.start` of 0 counted as step 1 whenever the stimulus started.

**Fix.** It does so only for a stimulus that starts at 0, whose first draw is a step late.

**Test.** `test_noise_that_begins_later_in_each_trial_is_repeated_too`.
