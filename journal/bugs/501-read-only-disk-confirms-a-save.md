# Bug 501: a disk that turns read-only confirms a save

**Found** by a model that had not written the code, testing the program against the manuals of the system calls.

**How it showed.** An ext4 with `errors=remount-ro` gave up between the rename of a checkpoint's files and the sync of their folder. The step was reported as saved, but that disk did not have it.

**Cause.** `sync_folder` took EROFS for a file system that needs no sync of folders. ext4 gives it once it has stopped writing.

**Fix.** EROFS is a failure. A failed sync is still passed over for the parents above a mount or a link, since no run has made those, and they may be read-only.

**Tests.** `test_a_disk_that_turns_read_only_in_a_folders_sync_saves_nothing`.
