# Bug 93: new machines never got the model over a slow link

**Found** by a model that tested 0.4.0 independently, in its test of jobs under MPI, Slurm and `--hosts`.

**How it showed.** Eight new machines that shared 40 Mbit/s sent 990 MB for 86 MB, and none completed.

**Cause.** A chunk of 1 MiB was asked for again after each second, every request was answered, and after five the file began anew.

**Fix.** Chunks begin at 16 KiB, and grow only while they take under an eighth of a second. Requests are repeated ever more rarely, and a
source is left only for another. The holder starts no ranks until all have the model (bug 104), so its `--timeout` does not run meanwhile.

**Test.** `tests/cli/machines/test_slow_starts.py`: `the_model_arrives_over_a_slow_link`.
