# Bug 1075: a flag's huge value still said only "stoll"

**Found** in the tests of 0.8.2 by a model that had not written the code, beside the fix of bug 990.

**How it showed.** `--audit=99999999999999999999` exited with 1.

**Cause.** The parser reads a flag's value as a count, and lets its overflow through.

**Fix.** The check of the value catches that too. Flags that are plain truth values take such a number for true.

**Test.** `mistakes_in_the_options` in `tests/cli/input/test_bad_input.py`.
