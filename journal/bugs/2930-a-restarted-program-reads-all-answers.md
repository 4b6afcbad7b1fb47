# Bug 2930: a restarted program reads all of a script's changes and answers

**Open.** **Found** by the model that mended [bug 2621](2621-a-scripts-recovery-grows-with-its-age.md), as what is left of it.

**How it shows.** The launcher on the script's own machine is killed, or the run ends with a fault that the script outlasts. The time to go on then grows with the size of the logs, at the speed of the disk. No edit is applied again, and no result changes.

A killed rank also costs one reading of each log, since [only that finds damage](2950-damage-to-a-sealed-log-outlasts-a-recovery.md). With the logs in the page cache, it cost a loop 0.27 to 0.44 s at 36 MB, and 0.39 to 0.42 s at 380 MB. Logs that the cache has dropped come at the disk's speed.

**Cause.** After such a fault, the script [does what a later job does](../scripts-after-any-fault.md#one-folder-for-each-trial): it compares all its requests with the folder's. The new program trusts no seal, so it checks both logs, and writes and sends them anew.

**Fix.** None has been tried. The script could hand its program's seals to the next one, and compare only the requests after them. But a fault that has ended a program may be one of the disk, and the whole check is then what mends the files.

**Test.** `test_so_does_a_restarted_program` and the test before it in `tests/python/test_nest_old_loops.py` are strict expected failures.
