# Bug 622: after Ctrl-C, a leftover file blocked `Simulate`

**Found** in 0.7.1 by a model that had not written the code, in its test of everyday work with the Python package.

**How it showed.** Without `overwrite_files`, the next call raised that the file exists.

**Cause.** As for [bug 535](535-ctrl-c-empties-a-file.md).

**Fix.** A call that fails removes the files that it has created. They are still created at its start, now exclusively, so that two jobs cannot both
take one name.

**Test.** `tests/python/test_nest_failed_calls.py`: `a_failed_call_changes_no_file_and_loses_no_event`.
