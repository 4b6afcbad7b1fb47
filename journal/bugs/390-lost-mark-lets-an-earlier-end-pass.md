# Bug 390: with the mark lost, an end before the saved step was not refused

**Found by.** A model that tested the folders of 0.5.1 before its release.

**How it showed.** A host that extends its run call by call got no `StepPassed`, and simulated all again. The program went back to the earlier end with status 0.

**Cause.** The recovery took the step that the run had reached from marks alone.

**Fix.** If no site's mark tells it, a site without a mark takes the last step of its checkpoints and segments.

**Cost.** Without the mark, an interrupted save counts as reached, so the run cannot end before that step.

**Test.** `test_a_run_without_its_mark_cannot_end_before_its_saved_step` in `tests/cli/folders/test_folders_short_of_a_file.py`.
