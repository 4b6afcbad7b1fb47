# Bug 941: the first machine's clean verdict erased the others'

**Found** before 0.8.1 by a model that had not written the code, and tested the fixes of branches and scripts.

**How it showed.** A branch of 0.8.0 descended from one with a shifted train. The first of three machines had lost that origin. After `resume --accept-earlier-results`, no disk had `earlier_results`.

**Cause.** Each machine judges for itself, and all then took one machine's `run.json`. It is bug 911 again, whose fix the tester's build did not have.

**Fix.** That of bug 911. The tester's script, with three machines and a lost disk, passes with it.

**Test.** `test_all_machines_keep_a_reason_that_only_one_has_found` in `tests/cli/releases/test_upgraded_clusters.py`. In its case `b`, the first machine lacks the origin.
