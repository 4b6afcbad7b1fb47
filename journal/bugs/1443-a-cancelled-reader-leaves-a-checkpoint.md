# Bug 1443: a cancelled reader left a checkpoint behind for good

**Found by** a model that had not written the code, with a real Slurm. No release had it.

**How it showed.** After `scancel` of `srun spikemux weights`, a subfolder kept a whole checkpoint, and each `resume` in the planned budget stopped with 3.

**Cause.** A child process was to remove the reader's hard links, and Slurm ends all processes of a step.

**Fix.** That of [1440](1440-a-reader-stops-a-run-in-its-budget.md). The copy has no name, so the kernel frees it, and the child is gone.

**Test.** `test_a_reader_that_is_killed_with_all_its_processes_leaves_nothing` in `tests/cli/results/test_slow_readers.py`.
