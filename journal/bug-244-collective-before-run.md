# Bug 244: after a host's collective between `join()` and `run()`, one restarted process ends all (open)

**Found by** a model that tested the fixes of bugs 6 and 7. Release 0.4.0 had it too.

**How it showed.** All ended with status 1 and a false cause, such as lists of different lengths, or waited out the progress timeout. Nothing is lost.

**Cause.** The new process's own collective pairs with the one with which the others begin their recovery, and collectives do not say of which kind they are.

**Fix.** Not tried. The join would have to say who is inside `run()`, so that the host's collective can end with a `Fault`.

**Test.** `Replacement.ThatMakesACollectiveFirstFindsTheOthersInRun`, which is expected to fail.
