# Bug 960: a recovery did not check the model on the first disk

**Found** before 0.8.1 by a model that had not written the code, and tested the fixes of copies and quotas.

**How it showed.** The disk of rank 0 lost its copy of the model in a live run, which recovered and saved on. After the loss of the other disk, no machine had the model. 0.8.0 had this too.

**Cause.** The fix of bug 859 left out rank 0, whose own check runs only at the end.

**Fix.** On several disks, rank 0 also checks its copy in each epoch, and its machine rejoins to fetch it. That costs it one more reading of the model's files in each epoch.

**Open** for the first machine of a live script, which is left out lest the script end when its machine rejoins. It would have to fetch the model without leaving. `a_recovery_mends_the_model_of_the_scripts_own_machine` in `tests/python/test_nest_log.py` is the expected failure.

**Test.** `test_a_recovery_mends_each_disks_model` in `tests/cli/test_damaged_edges.py`.
