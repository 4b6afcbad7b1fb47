# Bug 2630: a refilled first disk breaks a budget that fits

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** The first of four disks was lost shortly before the end. The last save stopped with 258 MB in a budget of 350 MB, for a run of 290 MB.

**Cause.** The last save refills the rest of the record. The leader's grant had only half of the spare room for the record, and the other processes held most of the rest unused.

**Fix.** While its site is refilled, the leader gets 15/16 of the spare room. The rest is the others' margin, and is less than the tenth that `plan` adds to the record.
Asking for the exact size was the other way, but a recovery does not know the sizes of the segments that it has not read.

**Test.** `test_the_last_save_has_the_room_to_refill_the_first_disk` in `tests/cli/disks/test_planned_room.py`.
