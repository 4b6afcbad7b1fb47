# Bug 901: the library took a backup from the last epoch for the disk itself

**Found** as a lead, by a model that read the code. Another showed it in the simulation.

**How it showed.** One of two folders gave way to a copy or an older image. `run()` went on under the old secret, so the old machine could later take saved steps back.

**Cause.** The library compared only epochs. It lacked the launchers' fixes for [copies](781-two-backups-count-as-staying.md) and [images](780-disk-images-count-as-staying.md).

**Fix.** It now uses [the mark's identity](../replaced-machines.md#copies) and the last saved step too. That costs a few listings in each epoch. A `Disk` without `identity()` still shows no copies.

**Tests.** `NewSecret.IsDemandedForACopyUnlessAllAreCopies` and `NewSecret.IsDemandedForAnOldImageOfTheSameEpoch`.
