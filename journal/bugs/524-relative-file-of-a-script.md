# Bug 524: a script's `__file__` was relative

**Found** in 0.7.1 by a model that had not written the code, in its test of everyday work with the Python package.

**How it showed.** `Path(__file__).parent.parent` was the working folder, so a script missed its configuration and ran with its fallback.

**Cause.** `runpy` got the name as it was typed.

**Fix.** That of [bug 522](522-unclosed-file-stays-empty.md). Tracebacks now show the whole path, as Python's do.

**Test.** `tests/python/test_nest_main_module.py`: `a_script_has_the_names_that_python_gives_it`, which compares all globals with those under plain
Python.
