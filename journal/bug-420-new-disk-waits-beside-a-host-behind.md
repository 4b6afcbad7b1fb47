# Bug 420: a new disk does not rejoin beside a host that missed the last mark (open)

**Found by.** A model that tested the fix of bug 396, which caused it. That bug lost saved steps, so its fix stays.

**How it shows.** After an eviction, all crash between two hosts' marks of a save, and a third disk is lost. All are resumed, and exit with 3.

**Cause.** The host without the mark gives up its vote (bug 385), so the new disk hears too few that remember the generation.

**Fix.** None was tried. Such a host does remember, but its state would have to tell that from an empty disk's.

**Test.** The first of `tests/cli/test_rejoining.py`, which is expected to fail.
