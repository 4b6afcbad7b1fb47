# Bug 2682: a project under another path lost a branch's doubt for good

**Found** by a model that tested the operator's tools of 0.10.0.

**How it showed.** A doubtful branch of 0.8.2 went on without a word once its project had been moved, and was stored as safe.

**Cause.** The judgement sought the origin under its old path and beside the branch, but not by the stored path from the branch.

**Fix.** It tries that path too.

**Test.** `tests/cli/releases/test_chains_of_origins.py`.
