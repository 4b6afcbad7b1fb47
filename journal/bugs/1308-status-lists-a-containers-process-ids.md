# Bug 1308: `status` listed a container's process ids

**Found by** a model that had not written the code, trying 0.8.2 against what computing centres use.

**How it showed.** A run had process ids of its own, and `status` was asked outside. `pids` named an unrelated `sleep`, and the manual has the user send it SIGUSR1.

**Cause.** `status` compared only the boot id, which containers share. It also listed dead ranks, whose ids another process may have got.

**Fix.** It lists a rank only if that holds its lock, has the reader's boot and namespace of process ids, and `kill(pid, 0)` succeeds. The same test guards the look at whether a rank is stopped.

**Tests.** `test_status_names_no_process_ids_of_a_container` and `test_status_names_no_process_id_of_a_dead_rank` in `tests/cli/jobs/test_tasks.py`.
