# Bug 397: a third host lost its vote while a run without saves was extended

**Found** by a model that tested the fix of bug 385. No release has it.

**How it showed.** Three hosts extended a run with `--checkpoint-every never`, and one was killed during the build. The other two did not evict it. A refused resume also
rewrote the third host's history.

**Cause.** A host counted as behind if its folder had less than another, the record included. But only two disks hold the record.

**Fix.** Only the marks' saved steps are compared.

A host that does lack the last save stores that it has no vote before the command can be refused. If it is refused before its ranks start, it now stores the vote again: nothing has run with it, so it
is as if it had not come.

**Tests.** `all_machines_refuse_an_end_that_any_has_passed` in `tests/cli/folders/test_identity.py`, and `a_refused_command_costs_no_vote` in `test_rejoining.py`.
