# Bug 222: a rerun took the files of the wrong run that it replaced

**Found by.** A model that tested this release's fixes of folders.

**How it showed.** A backup of 0.4.0's wrong run was refreshed from the rerun without deleting. `resume` went on from the old
checkpoint, and readers could give the old spikes.

**Cause.** One model can now give two records, but the files' digest and the mark's label knew only the model and the origin.

**Fix.** Both are mixed with a constant if 0.5 or later began the run, so the checks against other models' files apply.
That also sets two such origins apart. An earlier release's mark, which has no label, is known by its format version.

**Test.** `test_a_rerun_that_is_copied_over_the_wrong_run_takes_nothing_of_it` in `tests/cli/releases/test_earlier_releases.py`.

That test failed now and then: the label was read from the latest mark and the format from the highest, which differ if the older run has drawn the later epoch. Both now come from the latest,
as `test_a_branch_names_the_cause_whichever_runs_mark_is_the_latest` shows.
