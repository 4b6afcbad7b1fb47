# Bug 708: a recorder's file that was renamed after `Prepare` got no more events

**Found** before the release of 0.8.0 by a model that had not written the code, in its test of the fixes for scripts.

**How it showed.** The spikes of a `Run` went into a new file of the old name, without a header.

**Cause.** Each `Run` opened the file by its name, whereas NEST keeps it open.

**Fix.** `Prepare` holds a descriptor for each file until `Cleanup` or `ResetKernel`, and `Run` reaches the file through that. `Simulate` holds none.

**Test.** `tests/python/test_nest_failed_calls.py`: `a_file_that_is_renamed_after_prepare_gets_the_later_events`.
