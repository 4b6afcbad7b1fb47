# Bug 429: a leaver's unreadable `record/` made `spikes` exit with 3

**Found by** a model that tested the folders, as a lead, and repeated by another. The fix of bug 387 caused it, and no release has it.

**How it showed.** A subfolder held another machine's folder of the run, whose `record/` the user could not list. `spikes` printed the whole record, and then exited with 3.

**Cause.** Readers look at the leavers' marks only to add a note if the run has gone on there, and that look let its error through.

**Fix.** The note names the folder that could not be read, and the step up to which the record goes. `resume`, `branch` and `weights` still refuse and name it, since it may hold a later save.

**Test.** `tests/cli/folders/test_machine_files.py`: `test_the_record_is_read_beside_a_leavers_that_cannot_be_listed`.
