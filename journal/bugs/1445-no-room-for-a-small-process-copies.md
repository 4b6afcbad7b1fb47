# Bug 1445: a small process got no room for its copy of a large one's part

**Found by** a model that had not written the code. No release had it.

**How it showed.** Three neurons had all synapses, on four processes and two disks. The first save was refused in three times the planned budget, with the folder nearly empty.

**Cause.** A process asked for room as if its copies were as large as its own part, and a [grant](../disk-budget.md) is a limit. A keeper of the record likewise took its own tail for everyone's.

**Fix.** Before a save with a budget, the processes tell each other their sizes, and each asks for what it will write.

**Test.** `test_a_process_without_synapses_has_room_for_its_copy_of_anothers` in `tests/cli/disks/test_disk_budget.py`.
