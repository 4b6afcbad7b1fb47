# Bug 1054: a crash between two folders' notes needed a new secret

**Found** in 0.8.2's tests by a model that had not written the code. It is a rest of [951](951-crash-while-a-lost-folder-is-refilled.md), and 0.8.1 has it too.

**How it showed.** A start on two disks was killed while the first hung at its second note of the meeting. The second machine then lost its folder. `resume` asked for a new secret, though no machine was replaced.

**Cause.** The second machine remembered the meeting before the first folder had noted how many disks that had. Such a meeting cannot show that the machines are the same.

**Fix.** A barrier lies between the folders' second note and the machine's. It costs one more collective in each start and recovery with `--hosts`, and is part of protocol 9.

**Test.** `nor_does_a_crash_between_two_folders_notes_of_a_start` in `tests/cli/witness/test_replaced_machines.py`.
