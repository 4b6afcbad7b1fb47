# Bug 1409: a copy takes over a run whose first machine is paused

**Found** before 0.9.0 by a model that had not written the code, and tested the witness.

**How it shows.** A run waits for its paused first machine, and a copy of its folders is resumed elsewhere. The copy goes on, and the run exits with status 3. No saved step is lost, since the copy must have the last one.

**Cause.** Only rank 0 renews the record, so the run looks like one that has crashed, whose successors must be able to go on.

**Still open.** The manual states it. The other machines could renew the record too, but all of them would then need to reach the witness, and a move would wait for their timeout.

**Test.** `nor_a_run_that_waits_for_its_first_machine` in `tests/cli/witness/test_witness.py` is a strict expected failure. `a_restarted_rank_cannot_win_the_run_back` shows that the displaced run ends with status 3.
