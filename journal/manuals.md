# The code, read against the manuals

Tests on one Linux machine show little of what MPI, Slurm or a network file system is allowed to do. So the code that
calls them was read beside Linux's man pages, those of Slurm 22.05 and Open MPI 4.1, and published notes on MPI's thread
levels, NFS locks and HDF5's locking. Nothing here ran on NFS, Lustre or a second machine.

## Mismatches, now fixed

Each test that is named fails on the earlier code.

| The rule | What the code did | Test |
| --- | --- | --- |
| Under `MPI_THREAD_SERIALIZED`, one call at a time. | The monitor called `MPI_Abort` while another thread polled. A session's transports now share a mutex with it. | `openmpi.abort`, `mpich.abort` |
| A blocking collective has no time limit. | Transports were made after the model was loaded, so one stuck rank held the others in `MPI_Comm_dup` for ever, in silence. Both are now made right after `MPI_Init`. | `a_rank_that_is_stuck_in_setup_under_mpirun` |
| A negative limit makes `poll` wait for ever. | The launcher passed `deadline - now`. Descheduled at that instant, it would wait for a paused rank without end. | `ALimitThatHasPassedEndsTheWait` |
| A signal may go to every process of a job. | The launcher's helper passed SIGUSR1 on as SIGTERM, which gives up on a missing rank after 10 s. | `a_warning_to_all_of_a_machine_waits_for_a_missing_rank` |
| `open` returns the lowest free number. | With the standard streams closed, one of the run's files could become standard error. | `no_file_takes_the_place_of_a_closed_standard_stream` |
| Slurm may spread tasks unevenly. | The memory check rounded the tasks per node down. | `CountsTheFullestOfUnevenNodes` |
| `rename` carries the draft's permissions. | An export over a private file made it public. | `APrivateFileStaysPrivate` |
| `rename` does not sync the content. | A power loss could leave part of an export under its final name. | None |
| Syncing a folder does not promise a new file's inode. | The empty file that marks a save was not synced itself. | None |
| HDF5 locks its files, and fails where the file system refuses. | The SONATA export took that lock on a draft that nobody opens. | None |
| `/proc/locks` shows every lock's position to all users. | That position held 56 bits of a checksum of the secret, enough to confirm a guess. Now 16. | None |
| Starting a thread can fail. | The pool then joined workers that waited for ever. | `workers_that_cannot_start_end_the_run` |

`Engine::load` went on to a collective after a failure, although `run()` wakes the others by itself. That could hide
which file was damaged, but gave no wrong result. It now lets the exception leave.

Also: `--secret-file /dev/urandom` was read until memory ran out, and is now refused. A secret that all users can read
gets a warning rather than a refusal, since permissions do not tell who else can log in.

## Found in order

- **MPI.** Nonblocking calls only, with progress from a background task; matched probes; buffers outlive their requests;
  errors return; `MPI_Finalize` on the first thread; signals are blocked before MPI starts its threads.
- **Sockets.** `MSG_NOSIGNAL`, partial writes, `EINTR`, the network errors that `accept` passes on, `EMFILE`, close-on-exec,
  removal from epoll before closing, truncated or refused descriptor passing, bounded strangers and frames. Abstract
  sockets have no permissions, so memory is handed over only after the proof.
- **Processes.** The launcher forks from its only thread, and checks its parent after `PR_SET_PDEATHSIG`. There are no signal
  handlers. Futex waits recheck their word.
- **Files.** Sync before rename, then the folder. A failed sync is final, and its file is never published. Locks belong to
  the open file, so closing a duplicate keeps them. NFS's repeated rename, `ESTALE` and renamed open files are allowed for.
- **Slurm.** `--signal` without `B:` reaches the ranks and spares the script, up to 60 s early. `--kill-on-bad-exit` can
  only strike after the save, since ranks leave together.
- **HDF5.** All objects are closed before `H5Fclose`, whose result is checked. `H5dont_atexit` is the first call.

## Left as it is

- If ranks differ by over 5 s in loading the model, the first MPI transport closes with requests open, which
  `MPI_Finalize` forbids. Tried with 7 s under Open MPI: the run finished, 5 s later. Waiting longer would hide a paused rank.
- A rank that is paused inside `MPI_Init` or `MPI_Finalize` holds the others without a limit.
- A name lookup that hangs outlives the launchers' meeting in a detached thread, so a rank may be forked beside it.
- Locks that hold only within one machine make each machine think it is alone in the folder. The manual says so.
- An NFS client that loses its lease loses its locks, and its status file stops. The run goes on, fenced by epochs.

## What version 0.4.0 newly relies on

Read beside Linux's man pages and the header of UCX, together with the rest of that version's changes to checkpoints,
launch, transport and outputs. Each test that is named fails on the earlier code.

| The rule, or the oversight | What the code did | Test |
| --- | --- | --- |
| `temp_directory_path` throws if `TMPDIR` is missing. | `branch` and `weights` ended with status 1, although only a model of release 0.2 needs that folder. | `reading_and_branching_need_no_temporary_folder` |
| `hardware_concurrency` counts the machine's cores, not the job's. | `weights` replayed on eight threads inside a job of one core. | None |
| Any file operation can take seconds. | `status` read the clock after the report and the mark, so a delay of its own of 2 s made every rank look paused. | `ASlowDiskMakesNoRankLookPaused` |
| The retention removes only bases that a checkpoint has named. | A base that showed whole checkpoints to be cheap stayed for the rest of the run. | `NameABaseOnceAlsoIfOnlyWholeCheckpointsFollow` |
| A recovery may store its replay as a whole checkpoint. | The replay still made a base due at once. | `NeedNoBaseAfterARecoveryThatStoredAWholeCheckpoint` |
| The retention knows an anchor by its step. | An earlier epoch's checkpoint of that step, back from an old disk, stayed as long as the anchor. Seed 506885 of the fault simulation found it. | `an_earlier_attempt_at_the_anchor_is_removed` |

Found in order:

- **Binding.** The mask has room for 8,192 cores, and is sized in bytes. A thread's id is what `sched_setaffinity` takes.
- **Futexes.** A timed wait takes a relative limit, and rechecks its word.
- **UCX.** The hand-written arguments of `ucp_lib_query` have the header's layout, and its status is one byte.
- **The file that sorts weights.** It is flushed before it is read, and positioned before it is written again.

Left as it is: `copy_file` keeps the original's permissions. So `model/given.toml` is as private as the user's model file,
like the copies of edge files.

## Tests that were changed after they failed

| Change | Verdict |
| --- | --- |
| The simulation replaces a living machine only if there are several, and one at a time. | Sound. On one machine the folder's lock refuses the second run. Two at once are untested. |
| It replaced only processes that had joined. | Too weak. They are replaced again; the job may stop while one lives, but all else is checked. |
| The 2 s count from the end of the last computation. | Sound: a process that computes has not stopped. `tests/promises` counts from the fault. |
| Three checkpoints were allowed, on one disk, after an undisturbed save. | Too weak. Now two on every disk, and three only after a replacement. Only a run that lost files and has not saved since is exempt. A planted third checkpoint fails 76 of 100 seeds. |
| A joining process may report a later epoch's done step. | Sound, since all have received that step. But an epoch with no reports excused any step, and no longer does. |
| A taken port exits with 3. | Sound: it is no fault of the input, and the test resumes to the reference's record. |
| The too-large model had 200M neurons. | Too weak: a check that was wrong a hundredfold passed. It is now sized by the machine's memory. |
| The overflow test compares the ends of messages. | Sound: only the path and the rank come before. |
| The gossip test waits for two quiet rounds. | Sound: the extra round counts against the limit. |
| An exploding weight is "not below 1e300". | Too loose. It must round to an infinite input, and a run must fail at the reference's step on any layout. |
| STDP's written rule is met within 1e-11, not 1e-12. | Sound: the powers have a test of their own, at 4e-12, and spikes are compared exactly. |
| The test of a bad draw no longer asked for one line. | Restored. |
| The protocol's tests end without cutting processes off. | Sound: that is only their clean-up, and a restart still cuts off the old process. |

With the stricter checks, seeds 1 to 40,000 pass. One weakness of the system remains. A process that is replaced before it
has ever joined, and then wakes, can stop its successor's job with status 3, or the next job if it lives that long.
