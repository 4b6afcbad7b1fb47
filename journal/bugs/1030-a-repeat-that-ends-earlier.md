# Bug 1030: a repeat that ended earlier passed for the stored run

**Found by.** A model that had not written the code, with a host of 0.8.1 that learns its end on the way.

**How it showed.** A host with `When::never` had finished at step 507. Called again, it ended at 506, and got `finished` at 506, while the record held 507 steps.
With a spike in between it was refused, but the error named 506 as the stored end, and advised `needs_final_state = false`, which does nothing after an early end.

**Cause.** The repeat of bug 885 compared only the digests, and steps without a spike or sample leave those alike.

**Fix.** A repeat that ends before the stored end is refused, whatever lies in between. The error names both steps, and advises `needs_final_state` only where that helps.
Shortening the record was rejected: no call takes a finished step back, and a lower `RunOptions::last_step` is refused too.

**Test.** `FinalState.OfAnEarlierEndIsRefusedAlsoIfNothingIsRecordedInBetween`.
