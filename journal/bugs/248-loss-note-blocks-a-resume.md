# Bug 248: a kill while a recovery went back behind a lost checkpoint blocked every later resume

**Found by** a model that tested the fix of bug 210, which caused it. No release had it.

**How it showed.** "cannot create ….lost: File exists", with status 3, until that file was removed.

**Cause.** The note of the loss was created exclusively, under a name that stays the same until the mark is replaced.

**Fix.** A note that is there is synced and kept.

**Test.** `Retention.ARecoveryBehindALostCheckpointMayBeInterrupted`.
