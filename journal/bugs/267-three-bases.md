# Bug 267: a run needed room for three bases

**Found by.** A model that looked for more of [bug 258](258-save-begins-before-the-removal.md).

**How it showed.** With a base due at two checkpoints in a row, three stood on the disk, where the manual allows for two.

**Cause.** A base goes when a checkpoint that names its successor is saved. The next base was written beside that very save.

**Fix.** In that case the base waits for the save, which is a brief one.

**Test.** `Retention.NoSaveBeginsBeforeAllHaveRemovedWhatTheLastOneOutdates`.
