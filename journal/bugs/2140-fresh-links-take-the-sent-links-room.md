# Bug 2140: fresh links fill the disk, and the run stops

**Found** by a model that tested the fresh links under drawn budgets, in a build whose thresholds let small models store them.

**How it showed.** A run on several disks stopped with status 3 in the middle of a save, although its budget held all sent slices. No saved step was lost. The unchanged program did so in the eighth save of two machines with 25 MB of weights each, a budget of 3.7 times that, and 30 s between saves.

**Cause.** One save gave the same free room to its sent link and to its fresh one. The fresh one left room for sent links of the least width only, but those may be three times as wide. Neither counted the log of spikes that it holds. Besides, a budget counts all links a second time as soon as `--keep-every` keeps them, and fresh links gave way only one save later.

**Fix.** Both links count their log. A fresh link gets only the room that is free now, less what the sent link takes. With `--keep-every`, it also leaves the room for one kept checkpoint.

**Test.** `Forms.GiveFreshSlicesOnlyTheRoomThatTheSameSaveLeaves`.
