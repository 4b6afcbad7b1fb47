# Bug 2635: the test of a short cut keeps a slow link cut

**Found** in 0.10.0 by a model that tested it and had not written it.

**How it showed.** Of 48 machines, one had a link of 250 packets a second, and did not hear seven others for 3 s. It was evicted 15 s later.

**Cause.** The leader had all launchers call the ends of a cut, and each unanswered call counted as a further cut.

**Fix.** Nobody calls a machine because it is suspected. The calls that the launchers make anyway count its cuts, and only the suspect itself tests up to three of them. Among more than nine machines, a cut link that neither the ranks nor the launchers use is therefore not seen.

**Test.** `Agreement.NoMachineGetsMoreMessagesAmongMoreMachines`, which has a cut among 128 machines.
