# Bug 582: three kinds of wrong runs of 0.5.1 and 0.7.0 count as safe

**Found by.** A model that had not written the code, testing what the journal had left open of 0.7.1.

**How it showed.** A misread edge file, a branch with a script's model of another step, and populations with shared random numbers all resumed without a word.

**Cause.** The changelog listed them, and no code looked for them.

**Fix.** [One judgement](../one-judgement.md) has a row for each. The kept text of an edge file is read with today's grammar. The branch's model is compared with its origin's at that step. Four stored test folders of 0.5.1 have a dropped row on purpose, so their tests now accept them first.

**Test.** `test_a_wrong_run_is_read_with_its_reason_and_does_not_go_on_unasked` and `test_a_branch_that_070_made_of_a_lost_script_is_doubted` in `tests/cli/releases/test_earlier_mistakes.py`.
