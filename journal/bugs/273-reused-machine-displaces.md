# Bug 273: an evicted machine that served another run threw the first run's leader out

**Found** by a model that tested the running cluster of 0.5.0. It came with the fixes of bugs 52 and 154.

**How it showed.** An evicted machine took part in a new run of the same model, with the same secret and port. When the first run was next held
up, its leader called that machine, was told that another had its place, and exited with 3.

**Cause.** That word named only the model, and was believed from any machine of the list.

**Fix.** It also names the run, and a launcher that knows its run believes no other's. Nor does it believe an evicted machine, which may serve a
copy of the run. A word about other work is no longer reported as another secret.

**Test.** `tests/cli/evictions/test_evicted_machines.py`: `one_that_serves_another_run_at_its_old_address_displaces_nobody` and
`a_lost_one_that_serves_another_run_is_evicted_at_a_resume`.
