# Bug 566: a replaced machine and a snapshot with memory take saved steps back

**Open in part.** **Found** in the manual's limits, and shown on 0.7.1 by a model that had not written the code.

**How it showed.** One of two running machines was cut off and replaced. The other was later put back to a snapshot of its folder and `/dev/shm`, and resumed. The run went on from step 9,000, though 45,000 had been saved.

**Cause.** The only other machine's note was believed, unless this one had been paused.

**Fix.** [The knocks](../replaced-machines.md). A running machine that has been cut off from the only other machine does not go on with a later command there.

**Cost.** On two machines, a cut that is followed by a crash needs one more `resume`.

**What remains.** The note is still believed in these cases:

- The replaced machine's own `resume` was waiting. Distrusting it there would let a cut alone end a start.
- Several machines share the other disk, and all are put back.
- The replaced machine was paused for at most 5 s.
- The snapshot brings back the running processes, so that no new command is given.

**Test.** `tests/cli/test_replaced_machines.py`: `it_takes_no_step_back_with_a_machine_that_was_put_back_with_its_memory`, and the expected failure `nor_does_its_waiting_resume`.
