# Bug 1221: a folder that took a leaver in counted as a copy

**Found** in the tests of 0.8.2 by a model that had not written the code. 0.8.1 has it too.

**How it showed.** Three machines stopped in order. The first one's folder was copied into the third's, as the manual shows. The two that stayed were then asked for a new secret, which they did not need without that copy.

**Cause.** The leaver kept the record, so its mark of the same save was the larger one, and was taken in as a file. A mark holds the identity of its file, by which a copied folder is known.

**Fix.** If the folder's own mark is an original of the same epoch and save, the leaver's mark is written anew. It costs one small write. A folder that has missed a save still gets the copied mark and counts as a copy, since it may be an old snapshot.

**Test.** `the_folder_that_takes_a_leaver_in_stays_an_original` in `tests/cli/test_intake.py`.
