# Bug 2655: a killed `answers` process ended the script

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** The script's call raised `RunStopped`.

**Cause.** Only a call whose program had started was repeated.

**Fix.** It is repeated like any other, with a new process, which the transcript takes to the script's place.

**Test.** `tests/python/test_nest_trials.py`: `the_answers_may_be_killed`.
