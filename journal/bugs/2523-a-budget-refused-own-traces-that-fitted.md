# Bug 2523: a budget refused a checkpoint with own traces that fitted

**Found** by a test that gave runs with individual synapses their planned budget. No release has it.

**How it showed.** Two processes shared a folder of 129 MB with a budget of 180 MB. Their next checkpoint of 30 MB was refused: "Disk quota exceeded".

**Cause.** Processes in one folder divide the room by `state_bytes()`, and half of what that leaves goes to the record. The engine did not count the traces of single synapses in it, which were most of the checkpoint.

**Fix.** It counts one for each synapse of a type that has such traces.

**Test.** `test_processes_in_one_folder_get_room_for_their_own_traces` in `tests/cli/planning/test_memory.py`.
