# Bug 1801: later steps of the origin barred a branch from a kept one

**Found by.** A model that tested the care of a long run independently.

**How it showed.** `branch --from-step` of a kept step was always refused if the origin had `--evict-after`, with advice to give the same command again. It was also refused if one machine had a damaged `run.json` of the origin, or joined with `resume`.

**Cause.** The guards against branching from a backup took any first step for the last one of the origin.

**Fix.** The `run.json` of the branch says that its step is a kept one, and those guards then do not apply. A damaged folder that has the kept step raises no objection.

**Test.** `tests/cli/branches/test_kept_checkpoints.py`: `test_the_origins_later_steps_do_not_bar_a_kept_one`.
