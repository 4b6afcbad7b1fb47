# Bug 516: a machine that is listed twice holds both copies

**Found** by a model that had not written the code, testing the leads of earlier tests.

**How it showed.** With `a:7600,b:7600,a:7700,b:7700` and a folder for each entry, the loss of the disk of `a` took all saved steps.

**Cause.** Each folder counted as a disk of its own, and half way round the list was the same host.

**Fix.** The ring of [the one rule for copies](../where-copies-lie.md#one-rule-for-all-files) is one of hosts. It compares their names, so a host under two different names still counts twice. If all entries name one host, each folder counts, as before.

**Tests.** `SavedSteps.OutlastAHostThatIsListedTwice`.

The script that first showed it also reboots the machines, and is refused since 0.8.0, because that takes [a new secret](925-lost-folder-needs-a-new-secret.md). A copy that gives one passes.
