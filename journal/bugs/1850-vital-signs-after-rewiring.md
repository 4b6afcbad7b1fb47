# 1850: vital signs after a later learning Connect

**Found** by reading, minutes after rewiring had landed. No release has it.

**How it showed.** `status` showed an old reading, and none of the new projection.

**Cause.** The legend was that of the first model, so longer readings were stored in a file of shorter ones.

**Fix.** The legend follows the present model. When it changes, the file is written anew, with the earlier readings lengthened.

**Test.** `test_the_vital_signs_include_later_learning` in `tests/python/test_nest_rewiring.py`.
