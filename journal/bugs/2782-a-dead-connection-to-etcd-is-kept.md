# Bug 2782: a dead connection to etcd is kept

**Found** by a model that tested the changes for 0.11.0 and had not written them. No release had it.

**How it showed.** One silent connection to `etcds://` stopped all saves and ended the run with status 3, although etcd answered new connections at once.

**Cause.** With HTTP/2, a timeout closes only the call's stream, and libcurl used the connection again.

**Fix.** After a failed transfer, the client goes on with a copy of its handle, which has no connection.

**Test.** `GivesUpAConnectionThatHasGoneSilent` in `tests/etcd/etcd_witness_test.cpp`.
