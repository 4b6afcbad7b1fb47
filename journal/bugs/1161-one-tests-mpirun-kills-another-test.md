# Bug 1161: one test's `mpirun` kills another test's processes

**Found** by CI, where `promises.direct` failed in one of about nine runs. It is a fault of how the tests are run, and not of the program. **Fixed.**

**How it showed.** The scenario waited 120 s for a save. Machine 2 had just been started again with a damaged disk, and the other two gave up on it after 100 s.

**Wrong guesses.** The first was a launcher that hangs on its damaged folder. But the histories, which had stayed in `/tmp`, show that the machine's recorder fell silent too. It is a Python
process that only shares a process group with the launcher. The launcher wrote its status, and missed the write of `lock-probe` that was due 20 ms later. It did not stop in order. So a
SIGKILL had hit the whole group, and no fault of the scenario had. The second guess was a `killpg` of our own, but those of the harness and of the Python package check their group first.

**Cause.** Two things meet:

- When a rank ends badly, Open MPI 4.1 sends SIGCONT, SIGTERM and SIGKILL over up to 2 s, also to the ranks that it has already reaped. `strace` shows `getpgid(pid)` and then `kill(-group)`. So whichever
  process or thread has that id by then loses its whole group.
- `kernel.pid_max` was 32768, and the tests used about 1,600 ids a second. So each id came round again after about 21 s.

`test_an_end_of_a_link_that_is_cut_while_mpi_starts_is_left_out` lets ranks time out after 20 s, and its `mpirun` sends that SIGKILL 21.3 s after it has started them: just as their ids are given out again.
Open MPI's leftover folders show that this test was running. Its next `mpirun`, which follows the SIGKILL at once, came within half a second of the launcher's death. The signal itself was not traced in CI.

In a PID namespace, `ns_last_pid` forces the timing: a shell that gets the id of a killed rank of `mpirun -n 3 sleep 100` dies, with its child. With another id, both live.

**Options.**

| Option | Verdict |
| --- | --- |
| Change that test's timeout | At least eight more tests make `mpirun` or the harness signal dead ids, and the period depends on the load. |
| A PID namespace for each test | Each `mpirun` would have the same id, from which Open MPI derives the names of its shared memory. |
| Raise the machine's `pid_max` | A test script should not change the machine. |
| One PID namespace for all of `scripts/test` | Chosen. Since Linux 6.14, a new one has 4,194,304 ids, which last for 40 minutes. No test lives that long. |

**Fix.** `scripts/test` starts itself again in such a namespace, if that gives it more ids. That takes root, and systemd sets the same limit anyway. With an older kernel and a small limit, or with `ctest` alone,
the danger stays. A SIGTERM to the script alone, and not to its group, is now ignored, since `unshare` waits through it. A scenario that is stuck now also names each recorder that has ended, with its status.

**Test.** `tests/scripts/test_process_ids.py` runs the script where `pid_max` is 1000. Before, 2,000 threads had 994 distinct ids.
