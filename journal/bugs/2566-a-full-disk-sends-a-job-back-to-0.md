# Bug 2566: a full disk sent the later job back to step 0

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** The second machine's disk filled up. The two retries left `run-2` and `run-3` with nothing saved, and the later job began at step 0 in `run-3`.

**Cause.** Each retry took a further folder, and a later job took any following folder for the place where the script had gone on.

**Fix.** [No fault opens another folder](../scripts-after-any-fault.md#one-folder-for-each-trial).

**Test.** `tests/python/test_nest_trials.py`: `a_full_disk_of_another_machine_costs_no_saved_step`.
