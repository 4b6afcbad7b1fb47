# Bug 1720: a start made spares of machines that held the saved state

**Found by.** A model that tested spares independently.

**How it showed.** After a spare had replaced the first machine, `resume` took the first back and left a holder out. With one further disk damaged, every `resume` then exited with status 3, against promise 6,
and its advice led to `--accept-lost-steps`. A branch left out the last machines even if they had all of the origin's state, and could not begin.

**Cause.** The choice counted a holder that is left out as the one disk that may be lost. And it looked only at the branch's own folders, which are empty.

**Fix.** No disk that may be needed becomes a spare, unless the user raises `--spares`. The run then works with more machines until the next fault. A branch judges by its origin's marks.

**Test.** `tests/cli/evictions/test_spares.py`: `test_no_disk_with_the_saved_state_is_left_out_of_a_start`.
