# Bug 956: a reboot just after a recovery dismisses a healthy machine

**Open.** No fix has been tried.

**Found** before the release of 0.8.1 by a model that had not written the code. 0.8.0 has it too.

**How it shows.** Of three machines, the third reboots and rejoins, and all save new steps. The first reboots at once.
The second, which had no fault, exits with status 3: "no second disk vouches". Nothing is lost.
That happened in 8 of 133 tries, and in none of 75 with a second between the recovery and the reboot.

**Likely cause.** By reading: the third tells only the first that it runs again, so the second still takes it for a newcomer whose disk may be old.
After the first's reboot, the second asks both anew. If the first answers before the third, `Vouching::has_failed` judges the third by its outdated state.
The test agrees: it shows the bug if the third answers later than the first, and not if both answer at once.

**Test.** `tests/launch/reboots_test.cpp`: `OneJustAfterARecoveryDismissesNobody`, an expected failure. It runs three `Agreement`s on a simulated clock and network, since the race is one of messages.
