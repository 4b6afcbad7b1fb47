# Traps of real clusters, and false alarms

Outside checks of 0.3.0 read the code against the manuals of Open MPI, OpenMP, NFS and Slurm, and watched the logs of
evictions. None of these gave a wrong spike. Each cost speed or trust without a word.

| Trap | Options | Chosen, and why |
| --- | --- | --- |
| At `MPI_THREAD_MULTIPLE`, Open MPI up to 4.1.6 drops a UCX without threads | Ask for the lower level, which can corrupt messages. Read MPI's tool interface before the start, which loads every component a second way. Ask UCX. | Ask UCX, with `ucp_lib_query`, and tell the user. The first guess was to ask the loaded `libucp`, but in a trial with a UCX that refused threads, Open MPI had already unloaded it. `libucs` stayed in every trial in which UCX was tried, and its folder has the right `libucp`. |
| `OMP_PROC_BIND` binds the main thread when OpenMP is loaded, and new threads inherit its core | All cores of the machine, which escapes `srun`'s binding. The mask before any constructor runs, which needs `.preinit_array` and so cannot be in a shared library. The union of all threads' masks, which is one core until the first parallel region. OpenMP's places. | The places (`CoreSet`). The same trap had a second form: Python with NEST imported passed its one core to the whole program. |
| NFS remembers that `run.json` was missing, so a late member replaced `model/` | List the folder in place of each look-up by name. Open the folder whenever the lock is taken. | The latter: it covers every name, also those of later code. Tested with a mock of the cache, not with NFS. |
| Slurm counts hardware threads as CPUs | `--hint=nomultithread`, `--threads-per-core=1` | The latter. On a node declared with 8 cores of 2 threads, 4 CPUs a task gave 2 cores before, and 4 now. |
| UDP went to a name's first address | Take turns, as TCP does. Send to all. | All: a datagram has no failure to turn on, and a repeated one is harmless. Names are looked up again after 30 s, for a replaced machine. |
| A parallel HDF5 broke the build | Trust `HDF5_IS_PARALLEL`. Try to build a program, first without MPI and then with it. | The trial, which also catches any other HDF5 that cannot be linked. Checked with Debian's `libhdf5-openmpi-dev`. |
| scikit-build-core 1.0 deprecates its metadata table | Its successor, which needs 1.0. A plain version in `pyproject.toml`, which CMake reads. | The plain one, so that a cluster's 0.10 still builds the package. |

## False alarms

| Alarm | Cause | Mend |
| --- | --- | --- |
| A woken machine calls the record damaged | The later epoch had merged its segments. Only a `DiskError` was checked against a later epoch. | `Damage` is checked too, and so is every notice of a recovery. 0.3.0 gave the alarm in the 8th try, and the mend in none of 25. |
| A healthy machine "belongs to another run" | The generation was folded into the run's digest, and machines enter a generation one after the other. | The hello has both. Silencing all refusals of ranks would have hidden a real clash of two runs' ports. |
| "Waiting for ranks" at every start | The slowest builder was named after 1 s. | Ranks that answer are named in the build and at the end only after a minute. Silent ones are named as before. |

## The time of CI

Its stages' tests run one after the other, while compilers use the cores that are left, so both waiting and CPU time count.
These figures are from parts of it, on a loaded machine.

| Change | Gain |
| --- | --- |
| The install stage builds with the release stage's compiler, flags and relative paths | 564 of its 568 compilations are found in ccache. Compiling `src` takes about 1,300 s of CPU time, and the stage now takes 41. |
| Python's tests beside the first stage | 56 to 70 s of waiting |
| No `PROCESSORS 2` for the promises | With five slots, ctest began all eight only after the last other test. |
| The thread sanitizer's build first | Not measured |

The largest cost is left: `clang-tidy` 14 takes 9 to 21 s a file in three samples, since it also walks the standard headers. Linting a folder as
one unit would blind the checks that look only at the main file, and private names collide.
