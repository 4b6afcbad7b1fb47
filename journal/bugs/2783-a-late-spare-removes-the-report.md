# Bug 2783: a late spare removes a finished run's report

**Found** by a model that tested the changes for 0.11.0 and had not written them. No release had it.

**How it showed.** In a shared folder, a spare was still loading the model when the others finished. It removed `report.json`, and `status` said `failed`.

**Cause.** It asked whether it shares the folder only when it was about to write. By then the others had left.

**Fix.** It remembers having seen another machine there, when it entered or when it heard the terms.

**Test.** `a_spare_that_loads_the_model_while_the_others_finish_leaves_their_report` in `tests/cli/evictions/test_spares.py`.
