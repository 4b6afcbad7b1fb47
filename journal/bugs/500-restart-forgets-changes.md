# Bug 500: after damage to its log, a restarted script lost its changes

**Found** in 0.7.1 by a model that had not written the code, in its review of the design.

**How it showed.** A bit of the log flipped, and the first rank was killed. The script read an `I_e` of 700, but the neuron had 400.

**Cause.** The spare lacked all entries since the last save, and the restarted rank never asked whether the script knew of more entries than the log had.

**Fix.** The spare gets each entry at once, at the cost of a second write. If both files are damaged, the script gets an error.

**Test.** `tests/python/test_nest_log.py`: `a_rank_that_restarts_on_a_damaged_log_forgets_no_change`.
