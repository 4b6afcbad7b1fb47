# Bug 522: a result file that the script did not close stayed empty

**Found** in 0.7.1 by a model that had not written the code, in its test of everyday work with the Python package.

**How it showed.** A script that defined a function and ended with `json.dump(counts, file)` left an empty file, and exited with 0.

**Cause.** `runpy.run_path` drops the script's module when the script ends. Its globals then die as a cycle in an ordinary collection, which can close
the raw file before the buffer above it is flushed.

**Fix.** `main_module.py` runs the script in a `__main__` that lasts until Python ends, as `python SCRIPT` does. That also mends bugs 523 and 524.

**Test.** `tests/python/test_nest_main_module.py`: `a_file_that_the_script_leaves_open_gets_its_text`.
