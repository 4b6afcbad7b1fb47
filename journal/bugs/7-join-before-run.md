# Bug 7: a host that joined before `run()` could not resume

**Found by.** A model that tested the library of 0.4.0 independently.

**How it showed.** Every start but the first ended with "another process has taken over rank 0".

**Cause.** The host's `join()` knows no disk, and took epoch 1. The join of `run()` then brought the folder's later
epoch, which a process that has joined before takes for its successor's.

**Fix.** A disk's epochs count as a witness only if the process's last join has seen that folder. Otherwise the process
knows no more than a new one, and is treated as one. Its peers' memory and the launchers' numbers on the disk still
count. The same holds for a second `run()` in another folder.

**Test.** `Calls.AHostThatJoinsFirstResumes` in `tests/checkpoint/calls_test.cpp`.
