# Bug 2764: with a budget, the mending of kept steps took quadratic time

**Found** by a model that tested the fix of [bug 2553](2553-two-mended-losses-cost-a-kept-step.md), which caused it. No release had it.

**How it showed.** After a replaced disk, a `resume` with 150 kept steps of a tiny model took 45 s.

**Cause.** Each link of each step asked for the free room, and a budget walks the whole folder to tell it.

**Fix.** `SpareRoom` counts what it gives out, and measures again only once that is used up. That `resume` now took 8 s, on three busy cores.

**Test.** `KeptSteps.AreMendedWithoutMeasuringTheRoomForEach`.
