# Bug 2645: while the witness is away, a dead machine is not named, and `--timeout` is ignored

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** `waiting_for` stayed empty, and the run waited for about an hour.

**Cause.** A process watches only the peers whose messages it waits for. Rank 0 waited for the witness, and the others for rank 0.

**Fix.** While rank 0 waits for the witness, all ranks repeat a collective four times a second. A missing rank holds that up like any other, so it is named, timed out or evicted. The last round is the barrier that followed the call before.

**Test.** `a_dead_machine_is_named_and_timed_out_while_the_witness_is_away` in `tests/cli/witness/test_witness.py`. `a_spare_does_not_keep_the_users_word_for_later` had been changed to avoid this order, and is as it was.
