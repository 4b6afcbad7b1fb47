# Bug 956: a reboot just after a recovery dismisses a healthy machine

**Found** before the release of 0.8.1 by a model that had not written the code. 0.8.0 has it too.

**How it shows.** Of three machines, the third reboots and rejoins, and all save new steps. The first reboots at once.
The second, which had no fault, exits with status 3: "no second disk vouches". Nothing is lost.
That happened in 8 of 133 tries, and in none of 75 with a second between the recovery and the reboot.

**Cause.** The third tells only the first that it runs again, so the second briefly still takes it for a newcomer whose disk may be old.
After the first's reboot, its voucher is gone. If the first answered before the third, `Vouching::has_failed` judged the third by its outdated state.

**Fix.** Once all machines have answered and none vouches, the member asks the newcomer once more. It leaves only if that still has no terms. That delays a dismissal by one round trip, and does not change who gets the terms.
Asking all machines again was rejected, since one that has come to the same verdict has left, and would be awaited until the timeout. The tester's script now shows no dismissal in 125 tries.

**Test.** `tests/launch/reboots_test.cpp`: `OneJustAfterARecoveryDismissesNobody`. It runs three `Agreement`s on a simulated clock and network, since the race is one of messages. `TwoAtOnceDismissTheOneThatHasWaited` shows that the dismissal still comes where it is due.
