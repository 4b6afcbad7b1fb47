# Bug 226: on a transport's second communicator, a restarted process was ignored

**Found by** a model that tested the fix of bug 192, which caused it. No release had it.

**How it showed.** A host gave each trial an id of its own. After a restart in the second, all timed out.

**Cause.** The count of a transport's finished runs went into every id, and a new process counts from 0.

**Fix.** The transport counts by id, so an id that it has not had stays as it is. A host whose single processes may be restarted must give each communicator its own.

**Test.** `UsedTransport.MeetsANewOneInARunWithAnIdOfItsOwn`.
