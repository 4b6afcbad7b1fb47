# Bug 1383: a woken recovery removes the layout that its successor has gone back to

**Found** by reading the mend of [1380](1380-sleeper-removes-an-adopted-save.md), by a model that had not written it. The fault simulation then showed it.

**How it showed.** A job stored a step anew on more disks, and slept before it removed the old files. Its successor had only the first disks, took the old files in place and reported the step. The sleeper woke and removed them.

The first mend stored the old files anew, but made room for that by removing its share of the sleeper's checkpoint. If the sleeper woke meanwhile, both were gone. That takes three disks of seven, since four disks or more hold each part three times.

A third way was older. A job stored a step anew and died before it was named. The next began to store that anew again, and slept before it removed the named one to make room. A third went back to the named one, and the sleeper removed it.

**Cause.** A checkpoint counted as safe although a later one of its step had been named. And to make room, a recovery removed all other checkpoints of its step, also the named one.

**Fix.** A superseded checkpoint is stored anew under the successor's epoch, and whole, before it is reported. The named one stays until another is named ([the options](../witness.md#sleepers)).
Where a rewriting can no longer be named and would have to be stored anew again, the recovery starts from the named one, which keeps to the stated room.

**What stays.** That can take more room ([1385](1385-the-named-checkpoint-keeps-its-room.md)).

**Test.** The plot `remove_a_former_layout` in `simulation.HistoriesLoseNoReportedStep` fails with `planted/superseded-layout-stays.patch`.
The two plots of `simulation.RewritingsLoseNoReportedStep` fail with `planted/named-checkpoint-goes.patch`, in 22 and 12 of 50 seeds. Before the mend, the second failed in 112 of 200.
