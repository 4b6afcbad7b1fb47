# Bug 128: a loop of trials that changed generators got slower with each

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** The 18th trial with 400 generators took 17 times as long as the first.

**Cause.** Every section that there had ever been stood in each model.

**Fix.** A section is dropped once all that it sent has arrived. New ones take the dropped ones' names, which spares the
branch its search among all pairs.

**Test.** `tests/python/test_nest_scripts.py`: `test_a_loop_of_trials_keeps_no_past_stimuli`.
