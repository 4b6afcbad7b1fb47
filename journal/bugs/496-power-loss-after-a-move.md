# Bug 496: a power loss after a move loses the run

**Found** by a model that had not written the code, testing the operator's tools.

**How it showed.** A run was moved to another disk and resumed, and reported step 20,000 as saved. After a power loss, all files in `model/` were empty.

**Cause.** A recovery synced the parts and segments that it found, but nothing synced `run.json`, the model's copy or a summary that was already there.

**Fix.** One process of each machine syncs `run.json`, `model/` and the spares before its recovery, and a summary is synced when it is read. That costs a few calls of `fsync` at each start.

**Tests.** `test_a_moved_run_syncs_its_model_before_it_calls_a_step_saved` follows the program's system calls.
