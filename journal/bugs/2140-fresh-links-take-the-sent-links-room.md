# Bug 2140: fresh links fill the disk, and the run stops

**Found** by a model that tested the fresh links under drawn budgets, in a build whose thresholds let small models store them.

**How it showed.** A run on several disks with a budget of 3.3 to 4.2 times a machine's weights stopped with status 3 in the middle of a save. Without fresh links it went on. No saved step was lost.

**Cause.** One save gave the same free room to its sent link and to its fresh one. The fresh one left room for sent links of the least width only, but those may be three times as wide. Besides, a budget counts all links a second time as soon as `--keep-every` keeps them, and fresh links gave way only one save later.

**Fix.** A fresh link gets only the room that is free now, less what the sent link takes. With `--keep-every`, it also leaves the room for one kept checkpoint.

**Test.** `Forms.GiveFreshSlicesOnlyTheRoomThatTheSameSaveLeaves`.
