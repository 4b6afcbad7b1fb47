# Bug 578: a key of very many parts crashed the program

**Found** in 0.7.1 by a model that had not written the code, in its test of the library.

**How it showed.** A key of 300,000 parts in a file, or of 60,000 in `--set`, gave a segmentation fault.

**Cause.** Each part makes a table, and the TOML library walks tables by recursion. Its limit of 256 levels counts only brackets.

**Fix.** A key may have 64 parts. Since the library has no hook for that, a scan comes before it (`toml_text.cpp`). At first it also scanned strings and comments, which was bug 663.

**Test.** `tests/cli/input/test_model_refusals.py`: `a_key_of_very_many_parts_is_refused`, and the test after it.
