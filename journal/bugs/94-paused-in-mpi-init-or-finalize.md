# Bug 94: a rank that was paused in `MPI_Init` or `MPI_Finalize` held all others for good

**Found** by a model that tested 0.4.0 independently, in its test of cluster jobs. An earlier record had it too.

**How it showed.** The job hung without a word, past `--timeout`. At the start its ranks ignored SIGTERM too.

**Cause.** MPI's own calls wait without a limit, and no other thread of the process was awake.

**Fix.** A `Deputy` thread runs beside them. It says what the rank waits for, and ends the process with 3 after a signal or the timeout, which is at
least 10 s here, since MPI takes seconds with no rank missing. It cannot use `MPI_Abort` there, so the starter ends the other ranks: `srun` needs
`--kill-on-bad-exit` for one that is paused. MPI does not tell which rank is missing, and `status` knows of a job only once MPI has started, since a
rank enters the folder under a number that MPI hands out.

**What remains open.** With local disks, ranks have no way to each other but MPI, and it tells nothing before all have come. So none can know which is
missing. `status` could show the wait if a rank entered the folder first, under the number in its variables. That was weighed and not tried: MPI's start would
then wait for the slowest reader of the model, and could not tell it from a paused one, which is bug 104 again. A status file without the folder's lock
would mix with those of a job that runs there.

Three parts have been mended since. Under the job script, each waiting rank [gives signs](../facts-of-an-attempt.md) through `srun`, so the script names the silent node.
And once `MPI_Init_thread` has returned, a roll call names a rank that does not answer. Under a plain `mpirun` or `srun`, one that is missing inside MPI's own calls stays
unnamed.

Third, `status` used to say `stopped`, `failed` or even `finished` while a job that continued the run was starting. From its first moment until it has entered the folder, a process now locks one byte
of `report.json`, or else of `run.json`, of the job script's mark, or of the folder's parent. `status` then says `building`, or `waiting` once MPI has taken a second. The report comes first because a later
command replaces it, which voids the lock that a lost node keeps for minutes. A lock on the parent shows only on the same machine of a network file system. These ways were weighed, and not built:

| Way | Why not |
| --- | --- |
| Lock a byte of the folder's `lock` | Its ranges have no end, so a member would no longer find itself alone. |
| Make the folder of a new run early | A refused model must leave no folder, and a `lock` or `status` in one changes whose its files are taken to be. To remove it again before the ranks enter risks stale handles on a network file system. |
| Show a lock on `run.json` also over `finished` | A lost node keeps its locks for minutes, so the job script would requeue a finished run. |
| Name the ranks that hold no such lock | One that is paused inside MPI may hold it, and one on another disk never does. |

The tests are those of `tests/cli/jobs/test_job_starts.py` whose names begin with `status`.

A sign that each waiting rank renews in the run's folder would tell a paused rank from a waiting one. It was weighed for 0.10.0, and not built: with local disks, or a file server that is slow for one node, it would name healthy ranks, and no rank knows before MPI's start whether the folder is shared.

This program shows the cause. Under `mpirun -n 2 ./a.out : -n 1 ./a.out pause`, neither Open MPI nor MPICH ended the job or named the paused rank in 15 s.

```c
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
int main(int argc, char** argv) {
  if (argc > 1) raise(SIGSTOP);
  MPI_Init(NULL, NULL);
  fputs("started\n", stderr);
  return MPI_Finalize();
}
```

**Test.** `tests/cli/jobs/test_job_starts.py`: `a_rank_that_never_starts_mpi_ends_the_job`, `a_signal_is_heard_while_mpi_starts` and
`a_rank_that_never_leaves_mpi_ends_the_job`. `a_rank_that_never_starts_mpi_is_named` is a strict expected failure.
