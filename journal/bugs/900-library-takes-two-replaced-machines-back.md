# Bug 900: in the library, two replaced machines go on without a new secret

**Found** by the model that mended [bug 822](822-two-replaced-machines-go-on-unasked.md), looking for the same mistake elsewhere. It was seen in the simulation, and another model then showed it with a real application. The program is not affected.

**How it shows.** An application on three disks goes through the history of 822. `run()` then takes the empty disk in beside the two old ones, and asks for no new secret.

**Cause.** The library counts against the newest mark that is present. The [meetings](../replaced-machines.md#meetings) are in `machine-N.json`, which only the launchers keep.

**Open; no fix was built.** The meetings belong into the library, in place of its probes, so that both use one count. So far the two share only the arithmetic, and what a mark and the files' names show.

**Test.** `NewSecret.IsDemandedOfOneThatDiedInTheRecoveryOfAnothersSuccessor` is the expected failure.
