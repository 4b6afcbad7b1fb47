# Bug 1057: one failed read let an evicted machine branch from its old step

**Found** in 0.8.2's tests by a model that had not written the code. It is a rest of [860](860-evicted-machines-branch-from-their-old-step.md).

**How it showed.** An evicted machine and a new one were given `branch`. One `open` in the origin failed. The branch began at the old step, with status 0.

**Cause.** A folder that could not be surveyed counted as absent, and so did its `--evict-after`. The member still offered its step, and nothing was left to refuse it.

**Fix.** The member sends what it has read, and the error. If no other member has a mark of the origin, `branch` is refused, and names the error. That does not apply to an origin that is known not to evict.

**Test.** `a_failed_read_of_the_origin_does_not_let_an_evicted_machine_branch` in `tests/cli/machines/test_forgotten_machines.py`.
