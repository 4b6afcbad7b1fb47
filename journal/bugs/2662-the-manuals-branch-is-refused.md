# Bug 2662: the manual's branch from a kept step was refused

**Found** by a model that tested 0.10.0.

**Cause.** The example kept a step every 1,000 ms, which is no multiple of its model's interval. So step 20000 was not kept, but 20010.

**Fix.** It keeps one every 1,500 ms, and says what the other time would give.

**Test.** `tests/cli/branches/test_manuals_branch.py` gives the page's commands.
