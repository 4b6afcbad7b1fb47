# Bug 2749: after a start anew, every later job was refused

**Found** by a model that tested scripts that go on, and had not written them.

**How it showed.** A live script lost all copies of its log, and started anew in `run-1.2`. Each later job stopped at the spoilt `run-1`.

**Cause.** A later job looked beside a folder only after an undone call. The new folder also lacked the answers to the script's earlier reads.

**Fix.** If a folder lacks changes or answers, and the next beside it holds a run, the script goes there, and checks it like any other. A start anew repeats the reads too.

**Test.** `tests/python/test_nest_trials.py`: `a_later_job_goes_on_beside_a_spoilt_run`.
