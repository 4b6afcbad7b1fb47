# Bug 317: `branch --resume` was refused on a machine with a new disk

**Found by.** A model that tested the folders of 0.5.0 had it as a lead, and another reproduced it.

**How it showed.** The machines had the origin at different paths. One lost its disk, and came back by `resume`. Once the origin was removed or extended, `branch --resume` exited with 2 there (H3).

**Cause.** Such an origin is known by its path, and the fetched `run.json` had another machine's.

**Fix.** `run.json` notes that the path was fetched. That machine then takes any path at which no other run lies, and keeps it. Folders that 0.5.0 fetched have no such note; `resume` goes on with them.

**Test.** `test_a_machine_with_a_new_disk_resumes_a_branch_by_its_own_path` in `tests/cli/branches/test_origins_of_machines.py`.
