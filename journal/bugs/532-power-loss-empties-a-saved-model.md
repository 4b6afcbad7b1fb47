# Bug 532: a power loss after `Model.save` left neither the old model nor the new

**Found** in 0.7.1 by a model that had not written the code, in its test of the program against the manuals of what it builds on.

**How it showed.** On XFS, the file had 0 bytes.

**Cause.** The draft was renamed without `fsync`. So were edge files.

**Fix.** Each file is synced before it gets its name, and its folder after that. The edges come before the model that names them. The package's own
temporary models go through `save_temporary`, which syncs nothing.

**Test.** `tests/python/test_protected_files.py`: `a_save_gives_a_name_only_to_what_is_on_the_disk`.
