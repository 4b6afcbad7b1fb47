# Bug 900: in the library, two replaced machines go on without a new secret

**Found** by the model that mended [bug 822](822-two-replaced-machines-go-on-unasked.md), looking for the same mistake elsewhere. It was seen in the simulation, and another model then showed it with a real application. The program is not affected.

**How it shows.** An application on three disks goes through the history of 822. `run()` then takes the empty disk in beside the two old ones, and asks for no new secret.

**Cause.** The library counts against the newest mark that is present. The [meetings](../replaced-machines.md#meetings) are in `machine-N.json`, which only the launchers keep.

**Fix.** The library [notes its meetings](../replaced-machines.md#meetings-in-the-library) too, and judges them with the launchers' `find_absence`, which has moved to `base/rivals`. Its own count is deleted.
That also ends two more cases that the launchers had mended: successors used a new secret that the staying disk took for unused, and a disk that had lost its mark asked for none.

**Cost.** On several disks with a secret, each epoch has one more empty file, three syncs and three small collectives. Each rank gets some 50 bytes for each disk. The program pays nothing.
A start that broke off under 0.8.1 has left no note, so it is judged by its probes as before.

**Tests.** `NewSecret.IsDemandedOfOneThatDiedInTheRecoveryOfAnothersSuccessor`, `IsUsedUpBySuccessorsThoughTheDiskThatStaysHasNoMarkWithIt` and `IsDemandedBesideADiskWhoseMarkIsLost` failed before.
Three more cut the power after each note and mark of a start. The finder's script passes with a real application. So did 336 drawn cases in which that hung at a rename, was killed, and had folders lost or copied.
