# Bug 2862: a model of many areas is never balanced

**Found** on 16 real machines, by the model that led the work on speed. Only 0.11.0 has it.

**How it showed.** Two of the machines ran at 40% of their speed. `areas.py 12 --learning` went at half its pace for 210 s, and no neuron moved. No result changes.

**Cause.** The fix of [2840](2840-shares-move-a-whole-read-out-neuron.md) set aside the room of two more blocks of each learning projection's targets. With 12 areas on 16 machines that is half of a machine's weights, and with 48 on 64 twice them. Disks of 25 GB allow 15% more, so nothing was left for larger shares.

**Fix.** Nothing is set aside. Before a run takes other shares, it counts each rank's weights in the very placement that those give. A rank that would pass the room takes less, and the givers keep the rest.

A tighter bound was the other way, such as the root of the sum of the squares. It would have been a guess again, and a wrong one stops the run on a full disk.

**Test.** `ShareRoom.ManyAreasAreBalancedOnATightDisk` and `ShareRoom.WhatATakerHasNoRoomForStaysWithTheGivers`. The test of 2840 still passes.
