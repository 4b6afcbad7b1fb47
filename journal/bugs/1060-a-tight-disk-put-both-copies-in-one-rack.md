# Bug 1060: beside a tight disk, a recovery put both copies of slices into one rack

**Found by.** A model that had not written the code, testing the fix of [bug 961](961-a-quota-stops-a-recovery-on-the-same-processes.md). No release has this bug.

**How it showed.** A lost disk got a smaller successor. The recovery ended with a notice, and the run finished. The loss of one machine with two disks, or of two neighbours, then cost all saved steps.

**Cause.** What the tight disk could not take went to the disk with most room, whatever its machine or rack. The moves that follow tried only a file's usual places, of which the tight disk was one. The tests of that fix lost only single disks.

**Fix.** A file passes its usual disk only for disks with which it outlasts each rack. On four machines that takes two. If no such disks have room, it goes to its usual disk, and a refusal there stops the run, as in 0.8.1.
A move now also tries the other pairs of opposite disks if the usual ones lack the room.

**Test.** `test_slices_that_go_past_a_quota_still_outlast_a_rack`.
