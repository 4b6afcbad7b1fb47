# Bug 704: on a full copy-on-write disk, an undone `Simulate` had replaced or garbled files

**Found** before the release of 0.8.0 by a model that had not written the code, in its test of the fixes for scripts. The fix of bug 672 had caused it.

**How it showed.** With `overwrite_files` on XFS, after a `cp` of one file, the call raised and the clock stayed. One file had only the undone call's spikes, and another had two headers.

**Cause.** The new text was moved to the front only after the call had become final. But overwriting shared blocks takes room, and can fail.

**Fix.** The move is part of what can be undone: the overwritten bytes stay in memory until the call is final, and only cutting off the file's end is left for afterwards. That costs as much memory as the shorter of the two texts.
The undoing first frees the new text's room. It was tried on XFS, but not on ZFS or Btrfs, where every write takes room.

**Test.** `tests/python/test_nest_failed_calls.py`: `a_disk_without_room_to_overwrite_shared_blocks_keeps_all_files`.
