# Bug 2621: a script's recovery grows with its age

**Open.** **Found** by a model that tested 0.10.0 and had not written it.

**How it shows.** A closed loop sets the currents of 40,000 neurons before each call, and saves every ten calls. A killed rank cost 2 s after 75 calls, 22 s after 750, and 161 s after 5,800, when the log of changes had 4.5 GB. That is about a third of all the time so far, where the manual promises 120 s at any age. No result changes.

**Cause.** No checkpoint holds the edited model. So `SteeredEngine::go_to` starts from the first model, and every rank reads and applies each change since step 0. A recovery also writes both copies of the log anew, and sends it to every machine.

**Fix.** None has been tried. It needs two new formats: the edited model in a checkpoint, and logs that are sealed in pieces.

**Test.** `test_a_restarted_rank_reads_and_writes_as_much_after_ten_times_the_calls` in `tests/python/test_nest_old_loops.py` is a strict expected failure. It counts bytes and not seconds: the restarted rank moves 27 MB after 35 calls, and 236 MB after 305.
