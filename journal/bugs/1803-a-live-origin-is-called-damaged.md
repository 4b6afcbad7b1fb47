# Bug 1803: a branch called the record of a live origin damaged

**Found by.** A model that tested the care of a long run independently.

**How it showed.** 12 of 25 branches of a run that saved every 3 ms said that a file of its record `is damaged: it is missing`. Each then began as it should.

**Cause.** The origin had merged that segment between the search and the copy.

**Fix.** The branch searches again without a word if a segment of its origin has vanished. That still counts towards the eight damages that end a run.

**Test.** `tests/cli/branches/test_kept_checkpoints.py`: `test_what_a_live_origin_has_merged_is_not_called_damaged`.
