# Bug 123: `weights` of a live run of over 256 processes failed midway

**Found by.** A model that tested saves and disks of 0.4.0 independently.

**How it showed.** The export ended after two more saves, and called `part256.state` damaged.

**Cause.** Only 256 parts were held open. The others were opened by name for each item, and the run removed them.

**Fix.** `open_checkpoint` holds as many parts open as the process's limit allows, and `weights` raises that to the hard
limit. Beyond it, a part that the run has removed gives a message that says so.

**Test.** `Readers.KeepACheckpointOfManyPartsThatTheRunRemoves` in `tests/checkpoint/readers_test.cpp`.
