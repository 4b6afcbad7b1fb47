# Bug 534: a kept run had only some of the changes after the last `Simulate`

**Found** in 0.7.1 by a model that had not written the code, in its test of PyNEST scripts.

**How it showed.** A script cut learning and static synapses in one line, and ended. In its branch only the learning ones were cut.

**Cause.** Learned weights went to the program at once, and all else only with the next advance.

**Fix.** A kept run gets the script's present model before it ends. If the program refuses that, the run is finished without it and the script gets a
refusal. A last change that needs a rebuild or a new start now costs that at the end.

A script that a signal ends cannot do this. So each change also leaves the unsent edit in a file, which the program logs before it ends the run.
That makes loops of single changes slow in a kept run. [The design](../parting-edit.md) has the options and the cost.

**Test.** `tests/python/test_nest_history.py`: `a_kept_run_goes_on_as_its_script_would_have` cuts random scripts off after a change. Their branch and
their resume must equal the script that went on. `tests/python/test_nest_parting.py` kills such scripts, and others right after each kind of change.
