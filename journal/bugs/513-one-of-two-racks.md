# Bug 513: losing one of two racks costs a saved step

**Found** by a model that had not written the code, testing histories of a cluster.

**How it showed.** Of six machines, the last three lost their disks after the second save. The run went on from the first.

**Cause.** Every second checkpoint had its copies one place nearer than half of the list.

**Fix.** Each checkpoint has a copy half way round. A third copy does what the alternating places did; see [the one rule for copies](../where-copies-lie.md#one-rule-for-all-files). From four disks on, that costs half as much room again, and each part is sent twice.

**Tests.** `SavedSteps.OutlastEachRackAfterEachCheckpoint` and `Copies.OutlastAnyTwoOfFourOrMoreMachines`.

The script that first showed it also reboots the machines, and is refused since 0.8.0, because that takes [a new secret](925-lost-folder-needs-a-new-secret.md). A copy that gives one passes.
