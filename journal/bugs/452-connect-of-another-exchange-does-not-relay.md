# Bug 452: another Exchange's `connect()` did not relay a cancelled interval

**Found by** a model that tested the library, and the fix of [bug 436](436-cancelled-process-relays-no-more.md).

**How it showed.** A host with two Exchanges on one communicator cancelled one, and connected the idle one first. On five processes, where frames are routed, all waited for the progress timeout.

**Cause.** Any `connect()` ends the communicator's open exchange, but relayed only if that was its own.

**Fix.** The communicator knows its Exchanges, and `connect()` relays for the one whose interval was given up. It leaves alone one that the host has only forgotten:
relaying might complete that, and whether its `deliver` is refused would then depend on timing. An Exchange that is destroyed takes its routes along, so the guide says to keep it until then.

**Cost.** None in an interval.

**Test.** `SharedStream.AProcessThatHasCancelledStillRelaysWhileItConnectsAnotherExchange`, which ran into the timeout before.
