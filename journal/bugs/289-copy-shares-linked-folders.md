# Bug 289: a copy of a run with linked folders wrote into the original's files

**Found by.** A model's reading of 0.5.0.

**How it showed.** A run's `checkpoints/` and `record/` were links, and `cp -a` copied the links. Extending the copy removed the original's checkpoints and lengthened its
record. The original then showed as failed, and could not be branched from.

**Cause.** Nothing tied the linked folders to one DIR, and each DIR has its own lock.

**Fix.** A run with such a link notes its path in a file of its folder (see bug 360). A folder that finds another one at that path, with a link to the same place, is refused.
A moved folder finds none there. The note is not in the linked folder, which several machines' DIRs may share.

[Bug 334](334-small-remains-in-folders.md) has the copies that this did not tell.

**Test.** `test_a_copy_never_writes_into_its_originals_files` in `tests/cli/folders/test_linked_folders.py`.
