# Bug 176: a host got the record's messages

**Found by.** A model that tested the clients.

**How it showed.** Under `run()`, a host's collective on `Channel::record` gave wrong sums or unrelated errors.

**Cause.** The background tasks of `run()` used two of the three public channels, and nothing said so.

**Fix.** They have two channels of their own. Each peer that a process talks to has 11 streams in place of 7.

**Test.** `HostChannels.AreAllFreeUnderRun` in `tests/checkpoint/host_rules_test.cpp`.
