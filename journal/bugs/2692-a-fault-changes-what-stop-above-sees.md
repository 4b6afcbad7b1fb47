# Bug 2692: a kill or an extension made `--stop-above` miss a runaway, or report a false one

**Found** by a model that tested the core of 0.10.0.

**How it showed.** A population fired at 70 Hz over a half second in which its process was killed. The run had `--stop-above 30`, and finished with status 0.

**Cause.** The counts since the last reading were only in memory.

**Fix.** They are among the totals that each checkpoint stores, so a rate is the same after any fault and on any layout.
Keeping them in each process, with the neurons and steps that they cover, would have needed no stored field. It lost, since a resume would still have begun with none.

A kill during the stop itself is [bug 2695](2695-a-kill-in-a-runaways-stop.md).

**Test.** `a_resume_within_a_period_changes_no_rate` in `tests/cli/results/test_vitals.py`. `the_course_outlasts_a_resume_and_a_damaged_file` had asserted the longer period after a resume, and the reading that was skipped. It now asserts the usual ones.
