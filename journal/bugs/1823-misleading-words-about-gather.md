# Bug 1823: two messages about `gather` mislead

**Found** before 0.9.0 by a model that had not written the code.

**How it shows.** A branch of a live run on several disks, with `--hosts localhost`, advises `gather`, which is not meant for a running origin. By the code alone, `gather` also says that an unused spare's folder holds another run.

**Cause.** The folder of a spare that never took part has no id of a run, and was compared as if it had one. The advice did not say that the run must be stopped.

**Fix.** `gather` says that such a folder has nothing to gather, and goes on. The advice says to stop the run.

**Test.** `test_gathering_a_spares_folder_is_no_error`.
