# Bug 1409: a copy takes over a run whose first machine is paused

**Found** before 0.9.0 by a model that had not written the code, and tested the witness.

**How it shows.** A run waits for its paused first machine, and a copy of its folders is resumed elsewhere. The copy goes on, and the run exits with status 3. No saved step is lost, since the copy must have the last one.

**Cause.** Only rank 0 renews the record, so the run looks like one that has crashed, whose successors must be able to go on.

**Fix.** Each other process has a `StandBy`. While all lower ranks are missing, it reads the record every 5 s, and swaps the same bytes in again if they hold a claim of its own command.
To rank 0 and to a recovery, that is one more renewal, which both already allow for. A healthy run makes no further call, and a process that cannot reach the witness only fails to renew.

**What failed.** Five older tests then resumed the first machine's own folder on another port, while a replaced machine still waited, and were refused. A machine's name in the list includes its port, so the start had passed for a copy, and had only gone on because nobody renewed the record.
Each member now has a second digest, of its address without the port, its host name and its folder.

**The price.** To move a run to wholly other machines, the user must end those that still wait, as the refusal says. A start that has any of the run's machines does not watch the record, as before.

**The rest.** Up to 0.10.0, a process that was itself restarted during the wait knew no claim, and renewed nothing. Nor did any other if the lowest rank could not reach the witness. Both were mended with [bug 2644](2644-a-copy-takes-over-during-a-build.md).

**Test.** `nor_a_run_that_waits_for_its_first_machine` in `tests/cli/witness/test_witness.py`, for a paused and a dead machine. `a_restarted_rank_cannot_win_the_run_back` shows that a displaced run ends with status 3.
`nor_one_whose_waiting_process_has_been_restarted` shows the rest.
