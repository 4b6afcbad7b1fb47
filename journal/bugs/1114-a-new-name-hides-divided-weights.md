# Bug 1114: a renamed population hid a run with bug 1014

**Found** in the tests of 0.8.2 by a model that had not written the code, beside the fix of bug 1076, which caused it. No release has it.

**How it showed.** A branch of 0.8.1 had divided weights and a population with a new name. It was not doubted.

**Cause.** The check asked for a script's names even if the run had stored that it stems from a script.

**Fix.** The names decide only where that is not stored, and an origin's reason always passes on.

**Test.** The folder `script-set-renamed` in `tests/cli/releases/test_earlier_mistakes.py`.
