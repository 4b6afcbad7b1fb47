# Bug 298: where some hosts shared a folder, two leavers lost all saved steps

**Found** by a model that tested the running cluster of 0.5.0.

It is a part of [bug 280](280-partly-shared-folders.md), which was found at the same time. That file has the cause, the fix and the test.
The reported case passes with that fix.
