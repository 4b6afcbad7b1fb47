# Bug 2626: a dopamine run outgrows the planned budget

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** A small model with `stdp_dopamine_synapse` and slices stopped after 3 s of model time in `plan`'s budget.

**Cause.** A transmitter's item holds 16 bytes for each step since the last catch-up, so up to 1 MB for each type. Every link and checkpoint repeats it, and the plan left it out.

**Fix.** The plan counts the tables, in a checkpoint and in each process's memory.

**Test.** `test_the_table_of_a_transmitter_is_planned` in `tests/cli/disks/test_planned_room.py`.
