# Bug 2765: `gather` gave up at one file or folder that it could not read

**Found** by a model that tested the fix of [bug 2552](2552-gather-drops-a-file-that-it-cannot-read.md). 0.10.0 gave up there too.

**How it showed.** A file without permission stopped it, even with `--accept-lost-steps`. If the other's `checkpoints` could not be listed, it exited with status 0 under that option, and left the intact record behind.

**Cause.** Only some errors were passed over, and only at some calls. The caller took any `BrokenFile` to mean that all else had been taken.

**Fix.** The other folder is read through `SourceDisk`, which notes and passes over every error in its stored files. Only the end of `take_in` throws `UnreadFiles`, and only that can be accepted. An unreadable `lock` still stops it, since the other's run may be going on.

**Test.** `TakeIn.TakesAllElseWhicheverFileOrFolderIsDenied`, and `a_folder_that_cannot_be_listed_leaves_nothing_else_behind` in `tests/cli/folders/test_gather.py`.
