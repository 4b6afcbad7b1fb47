# Bug 684: readers refused a live or crashed run on its first machine

**Found by.** A model that had not written the code, testing the fixes of the library and the readers.

**How it showed.** On three disks, `spikes` now and then said that the first machine holds the record only in part. No release has it.

**Cause.** The fix of [bug 645](645-readers-give-nothing-without-the-record.md) took a record that ends before the saved step for the sign of a disk that keeps none. But on several machines the newest segment may still be on its way.

**Fix.** A disk keeps the record if its mark says that it holds some. Before its first segment it holds none, so the mark then stores that one is awaited, in one further byte. Earlier marks lack it.

**Test.** `test_the_first_machine_is_read_while_its_record_lags` in `tests/cli/results/test_readers_of_folders.py`.
