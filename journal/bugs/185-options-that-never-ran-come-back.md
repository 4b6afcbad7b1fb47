# Bug 185: options that never ran came back

**Found** by the model that fixed the launchers, from a lead of the review of the causes.

**How it showed.** Host 0 took a new `--duration`, and all crashed before the others had. These went on without it, with another duration. A
plain `resume` on all three then took host 0's.

**Cause.** Both commands had raised the revision to the same number, and of equal ones the first host's won.

**Fix.** Of equal revisions, the folder with the latest epoch wins.

**Test.** `tests/cli/machines/test_members.py`: `options_that_never_ran_give_way_to_later_ones`.
