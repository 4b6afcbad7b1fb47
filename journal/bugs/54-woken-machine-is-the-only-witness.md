# Bug 54: of two machines, a woken one took saved steps back

**Mended** in 0.6.0: [a second disk vouches](../a-second-disk-vouches.md) has replaced the fix below, and ended what it left open.

**Found** in the records of 0.4.0, and shown by a model that tested the running cluster.

**How it showed.** Host 1 froze and was replaced. Its successor saved more and went down, and host 0 lost its disk. Host 1 woke, and the run
went on from its last step.

**Cause.** Of two machines, only the other one knows of a successor, and it had forgotten.

**Fix.** A launcher sees from its clock, which counts suspensions too, that it has stood still for over 1 s,
or 0.3 s if SIGCONT confirms it. Until its ranks have simulated
with the other machine again, it gives a restarted other machine no terms: it exits with 3, and says that the operator must choose between
it and a successor. The other machine waits for either. A disk that looks intact vouches only for a short stall (bug 215), since a snapshot from the time of the
freeze looks so too. The cost is one `resume` by hand when one of two machines is restarted, and the other has stood still since they last simulated.

**What remains open.** The replaced machine may have been cut off while it ran, or frozen together with its clock. Take two histories. In A,
host 0 crashes, loses its disk and is resumed, while host 1 waits. In B, host 1 is cut off at the time of A's crash, a successor works with
host 0 and goes down, host 0 loses its disk and is resumed, and the cut heals. If A's pause is as long as B's, both machines have the same
disks, clocks and messages in both, since a dead peer and a cut one are equally silent. Promise 6 demands going on in A, so the same program
goes on in B. Only giving up unattended recovery on two machines would end that. The run does say that only one disk knows how far it was
saved, and the successor brings its steps back when it returns. A launcher that froze before it had started its ranks is not covered either.

**Test.** `tests/cli/machines/test_members.py`: `a_machine_that_stood_still_is_not_the_only_witness`, and
`a_pause_that_the_other_machine_has_seen_through_is_forgotten` for the limit of the cost. `waking_where_nobody_knows` in `tests/promises`
demanded the old behaviour, and now demands this one with a real successor. `tests/cli/witness/test_cut_off_witness.py` shows what remains.
