# Bug 2697: a script could not give the option that its refusal named

**Found** by a model that tested the checks of runs of 0.10.0.

**How it showed.** A later job of a doubtful kept run was told to give `--accept-earlier-results`, which `python -m spikemux.nest` did not know.

**Cause.** No run that a script could go on with had been doubtful before.

**Fix.** The script's command takes the option, and passes it on to the reading of the answers and to the resume.

**Test.** `a_doubtful_run_goes_on_by_the_option_that_its_refusal_names` in `tests/python/test_nest_trials.py`.
