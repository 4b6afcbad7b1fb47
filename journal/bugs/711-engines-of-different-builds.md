# Bug 711: one killed rank ended a script that had set static weights

**Found** in 0.7.1 by a model that had not written the code, in its test of scripts and their kept runs.

**How it showed.** On two machines, the script ended with "the processes differ in their number of synapse types".

**Cause.** An epoch connected the engines before it replayed the log. The survivors had engines for the edited model, and the restarted rank one for the first. Their types of rows depend on the weights.

**Fix.** If the ranks differ in how many edits have needed a build, all go back to the first model before they connect. That covers whatever else the weights decide, such as which types are merged.
The survivors build once more, while the restarted rank builds anyway.

**Test.** `tests/python/test_nest_machine_faults.py`: `a_killed_rank_joins_others_whose_engines_were_built_for_new_weights`.
