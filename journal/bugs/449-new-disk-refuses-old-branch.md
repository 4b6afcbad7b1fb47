# Bug 449: a new machine refused an earlier release's branch whose origin another machine had

**Found by** a model that tested the folders. The fix of bug 288 caused it, and no release has it.

**How it showed.** A branch of 0.3.0 with a `tsodyks2_synapse` was first resumed on local disks, one of them new. That host exited with 2 and said that the results may be wrong, and the other waited out
`--timeout`. A second try went on.

**Cause.** Each machine judged the origins by its own disk alone.

**Fix.** Each machine judges the origins before it joins, and the terms say whether any has cleared them. The others then do without them, but still refuse a flaw that they find.

**What lost.** Letting a new machine pass unasked: its `run.json` would count as judged even if the others then found a flaw.

**Cost.** One more byte in each member's state and in the terms. The first resume of such a branch on several machines loads its model and its origins' once more.

**Test.** `test_a_new_machine_needs_no_origin_that_another_has` and `test_a_machine_without_the_origin_takes_no_flawed_one_for_right` in `tests/cli/test_flawed_origins.py`.
