# Bug 710: in the library, a replaced machine of two could take saved steps back

**Found** by a model that checked the changed tests, and had not written them.

**How it showed.** An application replaces one of two machines, and keeps its secret. The successor saves and goes down, the other machine comes back with an empty disk, and the old machine wakes.
`run()` went on from the old machine's step. This was seen in the simulation, and not tried with a real application.

**Cause.** It is [bug 567](567-resuming-a-replaced-machine.md), whose fix lies in the program's launchers. The application makes its own transport, so `run()` never saw the secret.

**Fix.** A transport gives 16 bits of its secret, and each mark keeps those of all secrets so far. A recovery applies [the launchers' rule](../replaced-machines.md#the-rule) before it changes a file.
A folder stays if it has a mark or a probe of the newest marked epoch. By marks alone, a crash between an epoch's first marks would ask for a new secret.
That costs a folder's sync and up to three small collectives in each epoch, and one lost disk of two no longer heals unasked. The program turns it off, since its launchers know more.

**What remains.** [Bug 900](900-library-takes-two-replaced-machines-back.md). A transport without a secret, such as MPI's, gets no check.

**Tests.** `Sleeper.TakesNoStepBackBesideAnEmptyDiskThoughTheSecretIsTheSame`, and the two of `NewSecret`.
