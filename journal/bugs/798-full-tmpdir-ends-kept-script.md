# Bug 798: a full TMPDIR ended a kept script at its next set

**Found** before the release of 0.8.0 by a model that had not written the code, in its test of scripts and their kept runs.

**How it showed.** A bare `OSError`, although the run's disk had room. 0.7.1 went on.

**Cause.** The fix of [bug 534](534-kept-run-drops-last-changes.md) wrote each change to a temporary file, and passed on any failure.

**Fix.** The file is in the run's folder. If it finds no room there, an empty one marks the run, and the script goes on.

**Test.** `tests/python/test_nest_parting.py`: `a_change_without_room_on_the_disk_does_not_end_the_script`.
