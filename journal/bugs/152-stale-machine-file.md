# Bug 152: a folder that once had another index went on alone

**Found by.** A model that tested the running cluster of 0.4.0 independently.

**How it showed.** A new host's folder was seeded with a copy of another's. The next plain `resume` dropped the hosts
and recomputed from step 0.

**Cause.** The other index's `machine-N.json` stayed for good, and two such files mean a shared or merged folder.

**Fix.** A member that is alone in the folder's lock when all have met removes the other machines' files. A folder that
0.4.0 has left in this state needs `--host-index` once.

**Test.** `tests/cli/folders/test_machine_files.py`: `test_a_folder_seeded_from_another_machine_remembers_its_new_place`.
