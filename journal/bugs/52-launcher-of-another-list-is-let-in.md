# Bug 52: a launcher of another run or list was let in

**Found** by a model that tested 0.4.0 independently, in its test of jobs under MPI, Slurm and `--hosts`, and in that of the running
cluster.

**How it showed.** A machine with an empty disk took the terms of another run that shared its secret. A woken machine of an earlier list
made a healthy one believe that it was evicted.

**Cause.** Between launchers, the handshake covered only the length of `--hosts`.

**Fix.** The hello has a digest of the list. Demanding equal digests would have broken lists that differ by spelling, by address translation
or by a proxy, which have always worked. So a caller with another list is called back at the address that the own list has for it, and is
let in if the same process answers there. If another one does, a caller of the same model is told so and leaves with status 3. One of
another model goes on waiting.

The transport's version is now 4. Launchers with different lists must be able to reach each other in both directions.

**Test.** `tests/cli/machines/test_members.py`: `a_launcher_of_another_run_is_no_member` and `a_woken_machine_of_an_earlier_list_throws_nobody_out`.
