# Bug 646: gathered folders were never asked again

**Found** in 0.7.1 by a model that had not written the code, in its test of the operator's tools.

**How it showed.** A bit of a gathered run's checkpoint was damaged. The run began again from step 0, though the copied folders inside it held the step.

**Cause.** The note that a folder was taken in said nothing of what the run had lost since.

**Fix.** The note counts only once the run has saved past that folder and holds all parts. Until then, each `resume` checks the files again, which costs one read of them. `weights` and `branch` still take files in only if a part is missing. For a damaged one they fail, and a `resume` mends it.

**Test.** `tests/cli/test_intake.py`: `subfolders_make_up_for_later_damage_to_their_step`.
