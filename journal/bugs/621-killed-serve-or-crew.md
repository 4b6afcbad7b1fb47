# Bug 621: a kill of the topmost `serve`, or of the first machine's `crew`, ended the script

**Found** in 0.7.1 by a model that had not written the code, in its test of PyNEST scripts.

**How it showed.** The next `Simulate`, or the first after `ResetKernel`, raised `RunStopped`.

**Cause.** A call was tried again only on several machines, and nothing restarted the chief.

**Fix.** A killed launcher is now replaced on one machine too, and gets the transcript. The script says so, with the new folder.

The shell that starts the chief starts it again after a SIGKILL. The chief keeps its order, its open question and its last answer in a nameless file
that this shell holds, so neither the script nor the members notice. Restarting it at the script's next question would not do: in a long `Simulate`,
the members would leave after `--timeout`.

**Test.** `tests/python/test_nest_history.py`: `a_kill_between_two_calls_changes_no_result`. `test_nest_machine_faults.py`: the two tests of a killed
chief.
