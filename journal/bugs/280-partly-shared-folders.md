# Bug 280: where machines shared a part of the folder, one lost disk cost every saved step

**Found by.** A model that tested the operator's tools and the disks of 0.5.0.

**How it showed.** With `checkpoints/` linked to a shared file system, only the first machine had the record. With `record/` linked there, no run could go on.
Where hosts 0 and 2 shared a folder, hosts 1 and 3 could not both leave, although they were no neighbours. And a new run refused links to empty folders.

**Cause.** Only `checkpoints/` was probed, and the result taken for both. Copies went round the disks, and not along the list of machines.

**Fix.** Both folders are probed. Machines that share only one are refused by name: which of them is a second disk would differ from file to file, and
the manual never offered that. A disk's copies go to the disk of the next machine in the list that has another. Empty folders hold no run.

**Cost.** A stored run with such links goes on only once they are changed. Each start of several processes makes one more empty file on each machine.

**Test.** `tests/cli/folders/test_linked_folders.py`; `Retention.MachinesThatAreNoNeighboursMayLeaveIfOthersShareADisk`.
