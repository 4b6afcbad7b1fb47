# Bug 2628: a budget counts each hard link of a kept step in full

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** A branch that kept each checkpoint stopped in `plan`'s budget of 1,310 MB, while its files took 178 MB.

**Cause.** `SystemDisk::used_bytes` added up names and not files. So each kept step paid for all that it builds on, and for a branch's anchor the plan had not counted on that.

**Fix.** A file counts once, however many names it has, as in a quota. So the removal of a checkpoint's file no longer adds to a save's grant, since a kept step may still hold it.

**Test.** `test_a_budget_counts_the_files_of_kept_steps_once` in `tests/cli/disks/test_planned_room.py`. The tests' mock quota had the same mistake.
