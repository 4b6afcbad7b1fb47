# Bug 515: losing one of two racks takes a learning run

**Found** by a model that had not written the code, testing the leads of earlier tests.

**How it showed.** Brief checkpoints built on a run's second whole one. After 19 more saves, the loss of three of six machines took all steps.

**Cause.** That anchor had the nearer places of [bug 513](513-one-of-two-racks.md), which a recovery took for far enough.

**Fix.** By [the one rule for copies](../where-copies-lie.md#one-rule-for-all-files), a recovery stores such a checkpoint anew, or moves it if it is a link of a chain.

**Tests.** `SavedSteps.OutlastEachRackAfterEachCheckpoint`, for the kinds `anchor` and `slices`.

The script that first showed it also reboots the machines, and is refused since 0.8.0, because that takes [a new secret](925-lost-folder-needs-a-new-secret.md). A copy that gives one passes.
