# Bug 420: a new disk does not rejoin beside a host that missed the last mark

**Found by.** A model that tested the fix of bug 396, which caused it. That bug lost saved steps, so its fix stays.

**How it shows.** After an eviction, all crash between two hosts' marks of a save, and a third disk is lost. All are resumed, and exit with 3.

**Cause.** The host without the mark gives up its vote (bug 385), so the new disk hears too few that remember the generation.

**Fix.** Its state says that it gave up a vote in this command, and the new disk counts that as remembering. That is as safe as hearing the same host a moment earlier, when it still had the vote.
It makes no majority. The word is on no disk, so after a second crash before the ranks have loaded their state, the case is that of bug 423.

**Test.** The first of `tests/cli/evictions/test_rejoining.py`.
