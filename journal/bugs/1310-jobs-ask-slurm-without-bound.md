# Bug 1310: a job's requests to Slurm grew with its size and length

**Found by** a model that had not written the code, trying 0.8.2 on a Slurm with `rl_enable`.

**How it showed.** Each task of a script called `scontrol show node`, and the last of 320 such calls returned after 333 s. With `--evict-after`, the first task waited only that long for the
others, so healthy tasks exited with 3. Without `scontrol` they ended in a traceback. The watchers of `job.sh` made 12 requests a minute for as long as the job ran.

**Cause.** Each task worked out all addresses for itself, and the watchers had no source but the controller.

**Fix.** Only the first task asks, once, and sends the list to the others. They find it by its node's name, or by a signed note beside the secret where Slurm has another address for it.
The tasks read the list of nodes themselves, so names do where `scontrol` is missing. All wait up to `--timeout`, whatever `--evict-after` says.

The script sends each watcher a line every 5 s through `srun`'s input. A watcher asks only after 15 s without one, and at most 32 times for one silence. Its pauses double after the twentieth,
which outlasts the longest `SlurmdTimeout`. The script itself asks a few times for each attempt.

**A wrong guess.** A first reader of node lists took names with several brackets. `scontrol show hostnames` orders those with three differently, and Slurm's own lists have one for each name.

**Tests.** In `tests/python/test_nest_slurm.py`: `only_the_first_task_asks_slurm`, `without_scontrol` and `a_task_may_be_later_than_an_eviction_would_allow`.
In `tests/cli/jobs/test_job_script.py`: `a_watcher_asks_slurm_only_while_the_script_is_silent_and_not_for_ever`.
