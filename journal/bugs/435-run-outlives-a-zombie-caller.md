# Bug 435: a run went on for ever if Python was ended just as it started

**Found by.** A model that attacked its own fix of bug 432, with a SIGTERM in the first 30 ms of a `Simulate`.

**How it showed.** Python was gone, but the run neither stopped nor ended.

**Cause.** A parent that ends before the program has asked for a signal sends none, so the program also looks whether it still exists. A process that nobody has waited for yet does.

**Fix.** Such a zombie counts as ended.

**Test.** `test_no_run_begins_whose_caller_has_ended_as_it_starts` in `tests/python/test_program.py`.
