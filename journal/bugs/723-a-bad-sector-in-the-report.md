# Bug 723: a bad sector in `report.json` or `machine-N.json` blocked every resume

**Found** by a model that had not written the code, testing the operator's tools. No release had it.

**How it showed.** With `--evict-after`, one such file on one of three disks, or in a gathered folder, ended every `resume` with status 3, also with `--accept-lost-steps`.

**Cause.** The guard of bug 520 reads both files to learn whether absent machines may have gone on. It passed any failed read on, even if no machine was absent.

**Fix.** For an unreadable report, its name and the mark tell whether the command ended in order. A folder with an unreadable machine file is judged like one that has lost it, except that it cannot vouch that the run rests.
So a minority still needs `--accept-lost-steps`.

A read error in each kind of file, on three disks and gathered, and a reading of the callers, showed three more places. The intake copied the report of a subfolder that was ahead, and `--hosts localhost` read the stored list: both now go on.
A command that does need its machine file now says how to do without it. An unreadable `changes.log` in a gathered folder still stops the command, with its advice, if that file may be longer than every readable one.

**Tests.** `tests/cli/disks/test_unreadable_notes.py`.
