# Bug 1823: two messages about `gather` mislead

**Found** before 0.9.0 by a model that had not written the code.

**How it shows.** A branch of a live run on several disks, with `--hosts localhost`, advises `gather`, which is not meant for a running origin. By the code alone, `gather` also says that an unused spare's folder holds another run.

**Cause.** Not traced.

**Still open.**

**Test.** None.
