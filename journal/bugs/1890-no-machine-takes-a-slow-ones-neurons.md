# Bug 1890: no machine takes a slow one's neurons

**Fixed in 0.10.0.** Found in 0.9.0 by the model that ran [the target's network on 64 machines](../where-the-time-goes.md).

**How it showed.** Two machines computed 3 to 3.8 times as slowly as the others for 150 s, and all shares stayed equal.

**Cause.** We found these by reading, with that run's figures. Each alone prevents the move.

- A period had at least 250 intervals, which took 40 s there. The first one only fits the shares, and the 30 s that a difference must last were counted in computing time. So no move could be due before the third period, which ended near the end of the run.
- The largest share was counted in tenths. With 9 GB of weights, a disk with less than 25.7 GB free allowed 1.0, so no machine could take a neuron, at the calibration or later. Such machines have had 24 GB; that run's room was not noted.
- A move was estimated at 110 s, which no rest of that run could repay.

**Fix.** A period ends after 4 s and 20 intervals, a difference must last for 15 s by the clock, and shares are limited in percent. [Live moves](../live-moves.md) lower the cost.

**Test.** `Shares.APeriodEndsWithinSecondsHoweverLongAnIntervalTakes`, `Shares.HowLongADifferenceHasLastedGoesByTheClock` and `LargestShare.UsesTheLittleRoomThatManyMachinesNeedForASlowOnesNeurons` in `tests/launch/shares_test.cpp`.
