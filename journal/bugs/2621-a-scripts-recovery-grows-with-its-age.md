# Bug 2621: a script's recovery grew with its age

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** A closed loop sets the currents of 40,000 neurons before each call, and saves every ten calls. A killed rank cost 2 s after 75 calls, 22 s after 750, and 161 s after 5,800, when the log of changes had 4.5 GB. That is about a third of all the time so far, where the manual promises 120 s at any age. No result changed.

**Cause.** No checkpoint held the edited model. So `SteeredEngine::go_to` started from the first model, and every rank read and applied each change since step 0. A recovery also wrote both copies of the log and of the answers anew, and sent the log to every machine.

**Fix.** A summary holds the edited model, and a seal says how much of each log need not be written again. [The decision](../a-scripts-age.md) has the options and numbers. A program that starts anew still reads all, which is [bug 2930](2930-a-restarted-program-reads-all-answers.md).

**Test.** `tests/python/test_nest_old_loops.py`. It counts bytes and not seconds.
