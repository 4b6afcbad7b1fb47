# Bug 1725: a spare's folder passed for a run that had not begun

**Found by.** A model that tested spares independently.

**How it showed.** The disks of the working machines were lost. `resume` on all machines then began at step 0 without a word, although the witness knew a later step.

**Cause.** A spare that has never worked has the model, but not the run's id, which leads to the witness's record.

**Fix.** It stores that id as the `witness_key` of its `run.json`. The id itself would keep a corrected `run` out of the folder, if the working machines refuse their start. Since [bug 2556](2556-a-waiting-spare-begins-the-run-anew.md), it stores the id itself, and hears of a refusal.

**Test.** `tests/cli/evictions/test_spares.py`: `test_a_spares_folder_does_not_pass_for_a_run_that_has_saved_nothing`.
