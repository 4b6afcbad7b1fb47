# Bug 331: remains of bugs 62 and 65

**Found by.** A model that tested the fixes for stored runs. Its cases about scripts are in the files of bugs 82, 343 and 344.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A new branch of a line that 0.4.0 began gave other samples once the old folders were removed. | Readers asked the origins what was recorded, but the branch stored only what its own origin knew. | It stores what readers find (`launch/folder/past_recordings.cpp`). |
| An origin whose `checkpoints/` was removed was not asked. | It was recognised by a checkpoint. | Any segment or part will do. With neither, nothing shows which run the folder held. |
| A small run that had lost digits was not refused once 0.5.0 had gone on with it. | 0.5.0 counted as having judged a flaw that it did not know. | It is simulated again, with the steps that 0.5.0 has added. |

**Cost.** The first `resume` of such a small run simulates its past once in the reference.

**Test.** `test_a_new_branch_keeps_what_the_models_of_its_old_origins_told`, and `depleted-continued` in `tests/cli/releases/test_earlier_releases.py`.
