# Bug 2640: the origin's spare refuses a branch at the moment when it is needed

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** It exited with "holds a run that is no branch of", and the branch ended with status 3.

**Cause.** Its folder of the origin had a `run.json` without an id, which passed for another run. And a spare checked its command only when it joined.

**Fix.** [A spare](../spares-are-members.md) stores the id, and checks its command at the start. An origin's folder without an id and without stored files counts as empty.

**Test.** `the_origins_spare_takes_part_in_a_branch` in `tests/cli/evictions/test_spares_and_origins.py`.
