# Bug 702: a stimulus that a branch added copied a script's generator

**Found** in 0.7.1 by a model that had not written the code, in its test of scripts and their kept runs.

**How it showed.** All 440 spikes of the added stimulus were also the background's.

**Cause.** A script numbers its `draws` from 0, as positions are numbered, and `from_script` turned the refusal of unasked twins off.
A generator with a rate of 0 has no `draws`, so it became a twin too when a branch turned it on.

**Fix.** A stimulus that a branch adds gives way to the streams of all `draws`. A script gives a generator that draws nothing a `stream` from 2^31 on.
The refusal now holds for scripts' models too, and no longer counts a stimulus that sends no spike. So the judgement of stored runs finds such branches by the quirk `shared_streams`.
An added stimulus also gives way where its neurons would not have met the other's numbers, since the streams are settled before the model is read. Such a new branch gets other noise than in 0.7.1.

**Test.** `tests/python/test_nest_branch_stimuli.py`: `an_added_stimulus_copies_no_generator` and `a_silent_generator_that_is_turned_on_copies_no_other`.
