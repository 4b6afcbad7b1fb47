# Bug 534: a kept run had only some of the changes after the last `Simulate`

**Found** in 0.7.1 by a model that had not written the code, in its test of PyNEST scripts.

**How it showed.** A script cut learning and static synapses in one line, and ended. In its branch only the learning ones were cut.

**Cause.** Learned weights went to the program at once, and all else only with the next advance.

**Fix.** A kept run gets the script's present model before it ends. If the program refuses that, the run is finished without it and the script gets a
refusal. A last change that needs a rebuild or a new start now costs that at the end.

A script that a signal ends cannot do this, and its run still has only the learned weights. Sending every change at once would close that gap, but
would rebuild the synapses at each `set`. [The design](../calls-that-happen-wholly.md) has the options.

**Test.** `tests/python/test_nest_history.py`: `a_kept_run_goes_on_as_its_script_would_have` cuts random scripts off after a change. Their branch and
their resume must equal the script that went on.
What remains is an expected failure in `tests/python/test_nest_branches.py`: `a_branch_has_the_last_change_of_a_script_that_a_signal_ended`.
