# Bug 521: a script admitted a machine of another job, or a replaced one

**Found** in 0.7.1 by two models that had not written the code. One tested access, and the other batch jobs.

**How it showed.** Two jobs had one secret and the same first machine. The second job's other machine took the first script's orders. Likewise, a machine that had been
replaced while it was paused took orders again when it woke. The two holders of the place took the one link from each other in turn, so the script stalled or failed.

**Cause.** The link between a script's machines checked only the secret, the release and the length of the list. The launchers call each caller back, and this link did not.

**Fix.** It now uses the launchers' check: a place belongs to whoever answers at its address. A machine that hears that its place is taken kills its launcher, and exits with 3.
If it has had no order yet, it says so and keeps waiting, since it may be meant for the next script.

A digest of the list in the handshake would have been shorter. But machines may spell the list differently, and a replaced machine has the very same list.

**Cost.** One more connection when a machine first calls. A machine that the first cannot call back is admitted a second later, and only if it has the same list.

**Test.** `tests/python/test_nest_machine_places.py`: `a_machine_of_another_list_waits_for_its_own_script` and `a_replaced_machine_that_wakes_leaves_and_its_successor_stays`.
