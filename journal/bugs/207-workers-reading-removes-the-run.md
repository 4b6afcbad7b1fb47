# Bug 207: a pool's worker that read `V_m` removed the script's run

**Found by.** A model that tried to break the fixes of scripts and files.

**How it showed.** The script's next `Simulate` found no run to resume.

**Cause.** The worker repeated the stage in its parent's folder, and discarded the run that it replaced.

**Fix.** A forked child repeats in a folder of its own, and removes only runs in that. With `--hosts` it is refused by
name, since the reading takes all hosts.

**Test.** `tests/python/test_nest_scripts.py`: `test_a_pools_workers_read_beside_the_script_and_end_by_sigterm_at_once`.
