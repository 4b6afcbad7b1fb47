# Bug 710: in the library, a replaced machine of two can take saved steps back

**Open.** **Found** by a model that checked the changed tests, and had not written them.

**How it shows.** An application replaces one of two machines, and keeps its secret. The successor saves and goes down, the other machine comes back with an empty disk, and the old machine wakes.
`run()` goes on from the old machine's step. It gives a notice that only one disk knows how far the run was saved. This was seen in the simulation, and not tried with a real application.

**Cause.** It is [bug 567](567-resuming-a-replaced-machine.md), whose fix lies in the program's launchers. The application makes its own transport, so `run()` never sees the secret.
The fault simulation now shuts such a machine out, as the launchers would, and so no longer showed the loss.

**What was done.** The guide tells applications to change the secret. A fix was not tried. `run()` would have to store a digest of the transport's secret, and refuse as the launchers do.

**Test.** The expected failure `Sleeper.TakesNoStepBackBesideAnEmptyDiskThoughTheSecretIsTheSame`.
