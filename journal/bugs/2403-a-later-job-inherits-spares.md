# Bug 2403: a script's later job inherited the earlier one's spares

**Found** before any release, by the model that tested [spares for scripts](../spares.md#scripts), when it went on with fewer machines.

**How it showed.** A job on two machines and without `--spares` was refused, since "--spares 1 leaves fewer than two of the 2 machines to simulate".

**Cause.** The run remembered the option, but the crew knew only the present command, and named the spares only if that had any.

**Fix.** The crew always names them.

**Test.** `test_a_later_job_without_spares_has_none` in `tests/python/test_nest_spares.py`.
