# Bug 1781: a `--recover-within` of years overflowed on many machines

**Found by.** A model that tested the saving of learned weights before 0.9.0, by reading. No release had the bug.

**How it showed.** With ten years, which any larger value becomes, `longest_replay_on()` gave a negative time on 40 machines. No run of that size was tried.

**Cause.** The nanoseconds were multiplied by the number of machines before they were divided.

**Fix.** It subtracts one machine's part.

**Test.** `SaveTimes.ALongerRecoveryAllowsALongerReplayOnAnyNumberOfMachines` in `tests/checkpoint/form_choice_test.cpp`.
