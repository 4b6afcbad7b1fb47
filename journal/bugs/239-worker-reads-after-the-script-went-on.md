# Bug 239: a worker's reading failed once the script had gone on

**Found by.** A model that tried to break the later fixes of scripts.

**How it showed.** A forked worker that read `V_m` got "holds no run to branch from".

**Cause.** The script had removed the run from which the worker repeats its stage.

**Fix.** Each run has a pipe, which a fork inherits. A run is removed only when no process holds that, and the whole
folder only after the workers have been joined. A worker that lives thus keeps the runs of the time of its fork on the
disk.

**Test.** `tests/python/test_nest_children.py`:
`test_a_worker_reads_the_values_at_its_fork_after_the_script_has_gone_on`.
