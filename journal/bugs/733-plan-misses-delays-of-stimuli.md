# Bug 733: `plan` left out what a stimulus keeps for each target

**Found by.** A model that had not written the code, testing the fixes of models.

**How it showed.** 200 twins of a stimulus with random delays, on 200,000 neurons, were planned at 103 MB and took 291.

**Cause.** It had no term for a stimulus's weights and delays, nor for its twins'.

**Fix.** It counts them.

**Test.** The case `twins` of `test_a_long_model_file_takes_what_is_planned` in `tests/cli/planning/test_memory.py`.
