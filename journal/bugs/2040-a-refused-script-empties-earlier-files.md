# Bug 2040: a refused script empties the earlier one's files

**Found** before any release, by a model that tested the feature and read the code for ways to break it.

**How it showed.** A script with `Prepare`, `Run` and an `ascii` recorder was started again with another seed. It was refused, and told that nothing was changed, but its file had gone from 197 lines to 3, although `overwrite_files` was False.

**Cause.** A script that is started again may replace its earlier files. `Prepare` did that before any call could be compared.

**Fix.** The old file is renamed, and removed only when the program starts or the script ends. A refusal puts it back, also after a kill in between.

**Test.** `test_a_refused_script_leaves_the_earlier_ones_files` in `tests/python/test_nest_going_on.py`.
