# Bug 458: the files of a killed replay could stay for a whole run

**Found by** a model that ran further seeds of the fault simulation (25407 on `b6c3aa6`). It was not tried on the real programs.

**How it showed.** A process was killed while it replayed spikes. The next one finished the run, and left the two unfinished files of that replay in `checkpoints/bases`, beyond the stated room.

**Cause.** A new epoch is later than those in the folder's names, but the names of bases were not among them. The killed recovery had left no other, so the next epoch had the same counter, and in half
of all cases a lower random part. Files of a later epoch are never removed.

**Fix.** A join lists the bases too. **Cost.** One more listing for each machine at a join.

**Test.** `Retention.RemovesWhatAKilledRecoveryLeftAmongTheBases`.
