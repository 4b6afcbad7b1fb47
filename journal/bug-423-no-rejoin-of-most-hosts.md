# Bug 423: after an eviction, most of the remaining hosts cannot rejoin at once (open)

**Found by.** A model that tested the fix of bug 396, whose cost it is.

**How it shows.** Of three hosts that an eviction has left, two lose their one disk, or share a folder and reboot. They never join the third, which exits with 3. Nothing says that votes are lacking.

**Cause.** They cannot tell the third from a sleeper that has missed a later generation, so they ask for half of the last one with votes.

**Fix.** None was tried. The third knows from its clock that it has not slept, which would not cover a cut.

**Test.** The second of `tests/cli/test_rejoining.py`, which is expected to fail.
