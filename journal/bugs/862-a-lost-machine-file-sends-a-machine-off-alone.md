# Bug 862: a lost machine file sends a machine off alone

**Found by.** A model that had not written the code, checking records of 0.8.0 under faults.

**How it showed.** One of two machines lost its `machine-1.json`. A plain `resume` there ran alone, while the other machine waited in vain.

**Cause.** `recall_host_options` takes a folder without such a file for that of a single machine.

**Fix.** `run.json` says whether the last command had a list (`host_list`). If so, and no machine file is left, `resume` and `branch` ask for `--hosts`.
The key is part of the terms, so a machine that has fetched the model has it before it has a machine file. A command on one machine or under a job drops it before it removes the machine files.

The mark's number of disks would have needed no new key, but refuses too much: a job keeps no machine files, and `--hosts localhost` removes them before it has a mark, so its own printed command would be refused.

**Cost.** One further key in format 5. A folder of an earlier release gets it with its next command, and until then cannot be told from a job's.

**Test.** The last two of `tests/cli/machines/test_forgotten_machines.py`.
