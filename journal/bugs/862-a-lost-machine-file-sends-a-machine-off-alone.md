# Bug 862: a lost machine file sends a machine off alone

**Found by.** A model that had not written the code, checking records of 0.8.0 under faults.

**How it showed.** One of two machines lost its `machine-1.json`. A plain `resume` there ran alone, while the other machine waited in vain.

**Cause.** `recall_host_options` takes a folder without such a file for that of a single machine.

**Fix.** Open, and not tried in code. A refusal whenever the mark tells of several disks is too wide: a job keeps no machine files, and `--hosts localhost` removes them before it has a mark, so its own printed command could be refused. That command needs to leave a note.

**Test.** `tests/cli/test_forgotten_machines.py`, an expected failure.
