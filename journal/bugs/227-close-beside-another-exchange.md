# Bug 227: `close()` of one Exchange was refused while another had not been delivered

**Found by** a model that tested the fix of bug 22, which caused it. No release had it.

**How it showed.** A `UsageError` about a save, in a host with two Exchanges on one communicator.

**Cause.** `close()` ran the checks of all of the communicator's exchanges and dispatchers.

**Fix.** It runs only those of its own dispatchers. A save still runs all.

**Test.** `SharedStream.OneExchangeClosesWhileAnotherIsStillToBeDelivered`.
