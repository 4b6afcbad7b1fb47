# Bug 790: a new generator after a loop of sets hung a kept script

**Found** before the release of 0.8.0 by a model that had not written the code, in its test of scripts and their kept runs.

**How it showed.** With `--out`, a `Create` with parameters after 32 `set`s made the next `Connect` wait for ever. Ctrl-C did not end it.

**Cause.** The fix of [bug 744](744-quadratic-loop-of-sets.md) had a forked copy of the script repeat each `set`. It was not told of the `Create`, and searched for the new node without end.

**Fix.** The copy is deleted. [The design](../parting-edit.md) has what replaces it, and its cost.

**Test.** `tests/python/test_nest_parting.py`: `generators_can_be_created_in_a_loop`.
