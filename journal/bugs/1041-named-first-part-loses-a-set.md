# Bug 1041: a split stimulus passed the check if its first part got a name

**Found** as a lead by a model that read 0.8.1, and reproduced by another.

**How it showed.** A branch's file gave a stimulus a `stop` and a name, and added a copy with that `start`. The copy got the rate that `--set` gave the origin, and the first part lost it, with status 0.

**Cause.** The check of [bug 874](874-a-copy-gets-the-set.md) took any part with a new name for the copy.

**Fix.** A new stimulus is also a rival, whatever its name, if it has all the old one's values but name and times, and starts before an heir whose start was put off. `branch` then names the `--set` options that settle it.
Earlier branches are treated as in [bug 1040](1040-renamed-recorder-loses-a-set.md).

**Test.** `test_a_new_name_does_not_make_the_first_part_a_copy` in `tests/cli/branches/test_branch_stimuli.py`.
