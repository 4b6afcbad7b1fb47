# Bug 409: the room for an upgrade left out the next segment

**Found by.** A model that tested the fixes of folders and saves.

**How it showed.** With 600 kB more than the refusal had asked for, a run of 0.5.0 was upgraded, and its first save filled the disk.

**Cause.** The fix of bug 353 counted only a checkpoint as the next save. That also stores its steps, twice.

**Fix.** Twice the newest segment is counted too. That is an estimate: a longer or busier stretch, or a merge, may still fill the disk, which ends the run with 3 and loses no save.

**Cost.** If the newest segment is a merged one, more room is asked for than the next save takes, at most three times the record.

**Test.** `test_the_room_for_an_upgrade_counts_both_copies_of_the_next_segment` in `tests/cli/disks/test_tight_disks.py`.
