# Bug 1043: a damaged `unsent-changes-STEP` was taken in

**Found** as a lead by a model that read 0.8.1, and reproduced by another.

**How it showed.** A script's whole job was killed after a `set`, and then a digit of that file was changed. `resume` logged the wrong value, and the run went on with status 0.
The two files that were cut off in the trial were refused, but only since their rest was no valid edit.

**Cause.** The file had no checksum.

**Fix.** Its first line is a comment with the SHA-256 of the rest. A checksum at the end would be cut off with it, and Python has no XXH3.
A file that fails it counts as an empty one, so the run [says that it lacks changes](../parting-edit.md), even if its log has them. A file of an earlier release has no such line, and is taken as before.

**Test.** `test_damaged_last_changes_are_not_taken_in` and the one after it, in `tests/python/test_nest_parting.py`.
