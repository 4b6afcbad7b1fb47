# Bug 1825: a small old loss hid a machine that became slow

**Found by.** A model that timed a slow machine on eight real ones, before 0.10.0.

**How it showed.** One machine was stopped for half of the time, and the run's pace halved. The move began only after 105 s.

**Cause.** By reading, since that run noted no periods: the quick rule took all periods since the shares had last been right. On real machines they are never quite right, so 90 s of a small loss diluted the large one, and the shares that were fitted to it.

**Fix.** The quick rule takes the last 15 s. Its shares must have gained in each of those periods.

**Test.** `Shares.ASmallLossOfManyMinutesDoesNotHideANewLargeOne`.
