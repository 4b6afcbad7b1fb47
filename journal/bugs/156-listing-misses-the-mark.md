# Bug 156: `status` sometimes said that nothing was saved

**Found by.** A model that tested the running cluster of 0.4.0 independently.

**How it showed.** Beside a record of over 500 files on a slow file system, `last_saved_step` went back to 0 for one
call.

**Cause.** A listing that takes several calls can miss both the new mark and the old one that it replaces.

**Fix.** Every reader of the mark lists again if it finds none, until three listings in a row agree. A run that replaces
its mark also stores segments, so its listings differ.

**Test.** `Readers.LookAgainIfAListingMissesTheMarkThatIsBeingReplaced` in `tests/checkpoint/readers_test.cpp`.
