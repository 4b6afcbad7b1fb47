# Bug 349: a stop in a repeated call let a branch begin before its origin's end

**Found by** a model that tested the fix of bug 309, which caused it. No release has it.

**How it showed.** A host finished at step 600 with `When::never`, was started again, and was stopped at 210. A branch then began at 210, where it
had been refused before.

**Cause.** The stop saved a checkpoint and a mark of a later epoch, which outdated the summary of step 600.

**Fix.** That of bug 352: the call restores the summary and the final mark before it simulates, and then records nothing. A stop [saves only the state](425-stop-in-a-repeated-call-saves-nothing.md).

**Test.** `FinalState.CanBeStoppedAndTheRunStaysFinished` in `tests/checkpoint/final_state_test.cpp`.
