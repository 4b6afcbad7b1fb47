# Bug 2743: a damaged run.json on the first machine barred the script

**Found** by a model that tested scripts that go on, and had not written them.

**How it showed.** One bit had flipped, and two other machines had the file. The later job exited with 1, without advice.

**Cause.** The reader of the answers threw, so the program that mends the file was never started.

**Fix.** It reports a lack, as for lost answers. Other machines then make up for it. On one machine, the message has the command that puts the spare back.

**Test.** `tests/python/test_nest_missed_jobs.py`: `the_others_make_up_for_the_first_machines_damaged_manifest`.
