# Bug 1254: a short pause ends a start with a new list of machines

**Found** in 0.8.2's tests by a model that had not written the code. **Open.**

**How it shows.** A run is resumed with another list of machines. One of them is paused for a second or two while it waits for the last. It exits with status 3, says that no second disk vouches for it, and prints
a `resume` command. That command goes on, and no step is lost. With the old list, the pause does no harm.

**Cause.** A machine vouches for its disk only if both of its notes say that the folder is current; see `MachineNote::recall`. One of them is named by the list, so under a new list no machine vouches.

**Weighed, not tried.** A missing note of the list could count as no objection. But then a machine that has since worked in another folder, under its old list, would vouch for the outdated one.
That could take saved steps back, which is worse than this exit.

**Fixed** in 0.9.0, by [deleting the guesses](../witness-alone.md). No disk has to vouch any more.

**Test.** `nor_does_a_pause_in_a_start_with_a_longer_list` in `tests/cli/witness/test_cut_off_witness.py`.
