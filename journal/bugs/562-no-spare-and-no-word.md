# Bug 562: on a tight disk, the model gets no spare, and the run does not say so

**Found** by a model that had not written the code, testing the limits that the manual stated.

**How it showed.** A run with 4.8 MB of edges finished on a disk of 9 MB. The user removed the edge file, and one bit of the run's copy flipped. No `resume` worked.

**Cause.** A spare that did not fit was left out in silence.

**Fix.** Each start names the file that has no spare, before it simulates, and asks the user to keep a copy elsewhere. Two copies of 4.8 MB cannot be had in 9 MB, and a refusal would stop runs that fit.
So a user who keeps no copy can still lose the run to one damaged bit.

**Test.** `test_a_spare_never_takes_the_room_of_the_next_checkpoint`.
