# Bug 2766: `gather` took an error of its own folder for an unread file

**Found** by a model that tested the fix of bug 1261, which caused it. No release had it.

**How it showed.** Its own `slices` folder was corrupt and refused a name. It advised `--accept-lost-steps`, and then exited with status 0 and left 40 readable files behind.

**Cause.** That refusal had become a `BrokenFile`, like an unread file.

**Fix.** As for [bug 2765](2765-gather-gives-up-at-one-unreadable-file.md): only `UnreadFiles` can be accepted.

**Test.** `TakeIn.DoesNotTakeAnErrorOfItsOwnFolderForAnUnreadFile`.
