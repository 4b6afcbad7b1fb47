# Bug 2744: a restart needed room for a third copy of the answers

**Found** by a model that tested scripts that go on, and had not written them.

**How it showed.** A closed loop took 94 MB of a disk of 125 MB. One killed rank ended it, and each later job too. No release had this.

**Cause.** Each start writes both files of the answers anew, and wrote each draft beside both.

**Fix.** Each file is removed before its draft is written from the other, the worse one first. So that disk has one whole copy at all times, and never more than two.

**Test.** `tests/python/test_nest_stored_answers.py`: `a_later_job_needs_no_room_for_a_third_copy`.
