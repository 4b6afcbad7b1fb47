# Bug 863: a slow clock makes status name healthy ranks

**Found by.** A model that had not written the code, checking records of 0.8.0 under faults.

**How it showed.** In a shared folder, the clock of one machine was 20 s behind. `status` always said that the run waited for its rank.

**Cause.** The reader subtracted the calendar time of another machine from its own.

**Fix.** If a live rank of another machine seems silent, the reader watches it for up to 2.5 s, and names it only if it writes nothing meanwhile. `status` then takes up to that much longer. A file system that shows writes later than that can still mislead it.

**Test.** `tests/cli/machines/test_clocks.py`.
