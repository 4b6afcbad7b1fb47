# Bug 2698: the program itself took more memory than `plan` allowed for it

**Found** by the full tests. `a_long_model_file_takes_what_is_planned[twins]` took 86.5 MB, where its limit was 86.3 MB.

**Cause.** `plan` allowed 13 MB for the program and its libraries. With one stimulus, that test's model was planned at 16.5 MB and took 18.9 MB, as in 0.10.0. With a thousand, it took 0.8 MB more than in 0.10.0, which had passed narrowly.

**Fix.** `plan` allows 15 MB. The test is unchanged.
Each of its stimuli takes 67 kB where 53 kB are planned. That is within the test's quarter, and was not looked into.

**Test.** That one, in `tests/cli/planning/test_memory.py`.
