# Bug 732: expressions took many times the planned memory

**Found by.** A model that had not written the code, testing the fixes of models.

**How it showed.** 4,096 small projections with expressions were planned at 33 MB, and took 217 to 900 MB.

**Cause.** The heap held only 74 MB. Each expression allocated and freed a large aligned block, and the next one did not fit the hole. `plan` also had no term for the expressions themselves.

**Fix.** The block is kept for the next expression, and `plan` counts the terms.

**Test.** The case `expressions` of `test_a_long_model_file_takes_what_is_planned` in `tests/cli/planning/test_memory.py`.
