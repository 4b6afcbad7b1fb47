# Bug 314: a run exited with 0 though its last mark was gone

**Found by.** A model that tested the folders of 0.5.0 had it as a lead, and another reproduced it.

**How it showed.** If the mark in `record/` was lost just after the last save, the run exited with 0, and no reader could open its record (S19).

**Cause.** The check at the end read the segments, but not the mark that every reader needs.

**Fix.** The check also asks for a mark that holds the last step. Without one, a recovery writes it anew. That costs one listing on two machines.

**Test.** `test_a_mark_that_is_lost_at_the_end_is_written_anew` in `tests/cli/folders/test_marks.py`.
