# Bug 2044: a script that dies before its first request can never go on

**Found** before any release, by a model that tested the feature and stopped seeded scripts at random times.

**How it showed.** In 3 of 120 scripts, the kill came while a program started. Each later start was refused, since that run "lacks the answers to its script". That also barred the earlier runs of the same `--out`.

**Cause.** The program simulates the first call even if nobody asks for it, but only a request made `answers.log`.

**Fix.** The file is made before the log's first entry. The script then simulates that call again.

**Test.** `test_a_script_that_dies_before_its_first_request_goes_on` in `tests/python/test_nest_going_on.py`.
