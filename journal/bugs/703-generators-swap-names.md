# Bug 703: a kept run's generators swapped their names

**Found** in 0.7.1 by a model that had not written the code, in its test of scripts and their kept runs.

**How it showed.** A script set two rates before each trial. A branch with `--set stimulus.poisson_generator_1.rate=0` silenced the second generator.

**Cause.** Each change ends a stimulus and begins another. The names of ended ones went into a pool, from which any generator took them.

**Fix.** A new stimulus takes the name of the one that had the same connections. In a branch's model, only the latest of them has it. [Bug 795](795-generator-names-do-not-last.md) has the cases that this missed.
A written model holds all its stimuli at once, and numbers them by position. Kept runs of 0.7.1 have their names in their logs, and keep them.

**Test.** `tests/python/test_nest_branch_stimuli.py`: `a_generator_keeps_its_name_through_changes`.
