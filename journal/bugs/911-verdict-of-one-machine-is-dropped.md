# Bug 911: a doubt that only a later machine found was dropped

**Found** as a lead of 0.8.0, and reproduced by the model that mended [bug 794](794-changed-twin-shifts-the-others.md).

**How it showed.** Only the second of two machines had a branch's doubtful origin. After `resume --accept-earlier-results`, neither folder had the reason, and both counted as judged.

**Cause.** Each machine judges for itself, and all then take one machine's `run.json`.

**Fix.** That one gets the reasons of all the run's folders. A machine that is absent, or refuses and is then left out, still has no say.

**Test.** `test_all_machines_keep_a_reason_that_only_one_has_found` in `tests/cli/releases/test_upgraded_clusters.py`.
