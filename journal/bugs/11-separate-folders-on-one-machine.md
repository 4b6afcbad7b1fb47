# Bug 11: ranks of one machine with separate folders lost every saved step

**Found by.** A model that tested jobs under MPI of 0.4.0 independently.

**How it showed.** The run reported steps as saved, and the same ranks on the same folders resumed from step 0.

**Cause.** Only a machine's first rank probed the folder, and only it lists the files. The others were taken to see the
same.

**Fix.** Every rank looks for its machine's probe, now also on a single machine. If one does not see it, all are refused
with status 2, before anything is simulated. A process that was replaced may miss its probe too, so it first looks for a
later epoch. It costs one empty file and two small collectives an epoch.

**Test.** `Calls.InSeparateFoldersOfOneMachineAreRefused` in `tests/checkpoint/calls_test.cpp`.
