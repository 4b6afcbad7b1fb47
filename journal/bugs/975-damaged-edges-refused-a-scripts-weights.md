# Bug 975: damaged edges refused a script's new weights

**Found** in 0.8.1 by the model that mended bug 960, while it tried the neighbouring cases.

**How it showed.** One machine's copy of an edge file was damaged under a live script, which then set weights of those connections. The script ended with an error such as "the rows end too early" or "processes reduce lists of different lengths". No result was wrong.

**Cause.** A new gain surveys the edge file again. Unlike `read_edges`, `survey_edges` did not ask whether the file was damaged. So that machine's ranks refused the change as bad input, while the others made it.

**Fix.** It asks, and the machine rejoins to fetch the file. The script's own machine no longer tries to rejoin, since that cost it the unsaved end of the log and ended the script. There the damage is a fault, after which the script begins a new run, as it does on one machine.

**Cost.** A gain that is refused on its merits reads the model's files once more.

**Test.** `test_damaged_edges_are_no_reason_to_refuse_new_weights` in `tests/python/test_nest_log.py`.
