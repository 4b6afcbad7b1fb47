# Bug 799: a closed loop left a zombie in every turn

**Found** before the release of 0.8.0 by a model that had not written the code, in its test of scripts and their kept runs.

**How it showed.** With `--out`, as a container's first process, a script with 40 `set`s a turn had 100 zombies after 100 turns.

**Cause.** Each turn forked a copy of the script ([bug 744](744-quadratic-loop-of-sets.md)), which was orphaned on purpose.

**Fix.** Nothing forks any more. Such a loop is still [slower with `--out`](../parting-edit.md#what-it-costs) than without.

**Test.** `tests/python/test_nest_parting.py`: `a_loop_of_sets_does_not_fork_the_script`.
