# Bug 526: `NEST_DATA_PATH` was ignored, so two jobs wrote one file

**Found** in 0.7.1 by a model that had not written the code, in its test of PyNEST scripts.

**How it showed.** Two jobs with folders of their own in that variable both wrote into the working folder.

**Cause.** The kernel began with empty values.

**Fix.** Each new kernel reads `NEST_DATA_PATH` and `NEST_DATA_PREFIX`, with the checks of an assignment.

**Test.** `tests/data/pynest/resets.py` sets, resets and reads each attribute, and must print what NEST 3.11 prints.
