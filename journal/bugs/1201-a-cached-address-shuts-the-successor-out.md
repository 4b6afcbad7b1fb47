# Bug 1201: a cached address shut a machine's successor out

**Found** in the tests of 0.8.2 by a model that had not written the code.

**How it showed.** A machine's rank froze, and its name was given to a new machine at another address. That one was turned away for as long as the old launcher answered.

**Cause.** A caller is verified by calling its name back. The name was looked up again only after a failed call, and the old launcher still answered.

**Fix.** If another process than the caller has answered at the address, the name is looked up again, in the background and at most once a second.

**Test.** `Names.ASuccessorThatGetsTheNameIsAdmittedWhileTheOldProcessAnswers`.
