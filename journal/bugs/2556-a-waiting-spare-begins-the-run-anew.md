# Bug 2556: with a spare still waiting, `resume` on empty disks begins at step 0

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** The working machines lost their disks and got `resume`. The run began again with a new id and a second record.

**Cause.** The spare had written the witness's key to its `run.json`, but still offered the others a run that had not begun.

**Fix.** [A spare is a member](../spares-are-members.md), and offers the run with its id. A `resume` of a run that has not begun also follows [the pointer](../witness-pointers.md).

**Test.** `a_waiting_spare_does_not_begin_the_run_anew` in `tests/cli/evictions/test_spares_and_origins.py`.
