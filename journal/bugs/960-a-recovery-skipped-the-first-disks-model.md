# Bug 960: a recovery did not check the model on the first disk

**Found** before 0.8.1 by a model that had not written the code, and tested the fixes of copies and quotas.

**How it showed.** The disk of rank 0 lost its copy of the model in a live run, which recovered and saved on. After the loss of the other disk, no machine had the model. 0.8.0 had this too.

**Cause.** The fix of bug 859 left out rank 0, whose own check runs only at the end.

**Fix.** On several disks, rank 0 also checks its copy in each epoch, and its machine rejoins to fetch it. That costs it one more reading of the model's files in each epoch.

The first machine of a live script cannot rejoin, since that replaces `model/` and with it the changes that are not saved yet. So there the ranks bring the files (`serving/model_mending`): in each epoch, before the build, rank 0 names those that are damaged, and a machine that has them intact sends them.
Each takes its place only after it has been synced and checked. That costs a script's rank 0 the same one reading in each epoch.

If all of `model/` is lost on that machine, the run ends with a fault, and the script begins a new one, as before. Letting a restarted rank 0 go on without that folder was tried and undone: it then found the log's end missing, and that ended the script.

**Test.** `test_a_recovery_mends_each_disks_model` in `tests/cli/disks/test_damaged_edges.py`, and `test_a_recovery_mends_the_model_of_the_scripts_own_machine` in `tests/python/test_nest_log.py`.
