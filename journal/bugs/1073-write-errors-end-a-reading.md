# Bug 1073: write errors ended a script that read its connections

**Found** in the tests of 0.8.2 by a model that had not written the code, beside the fix of bug 1010.

**How it showed.** 3 s of EIO in the temporary folder during `GetConnections(...).weight` raised a bare `OSError`.

**Cause.** Each question to the program writes a temporary model, outside any retry.

**Fix.** The transcript's patience is now a decorator, `patient`, and all five such questions have it. [Bug 1113](1113-write-errors-while-the-program-answers.md) is its rest.

**Test.** `a_spell_of_errors_costs_a_reading_only_time` in `tests/python/test_nest_passing_faults.py`.
