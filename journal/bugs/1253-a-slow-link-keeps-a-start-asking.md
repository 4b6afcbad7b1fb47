# Bug 1253: a slow link kept a start asking for ever

**Found** in the tests of 0.8.2 by a model that had not written the code. The fix of bug 1162 caused it, and no release has it.

**How it showed.** With a round trip of over a second, a machine that had missed the run's end and was resumed at once never got terms. All exited with 3 at `--timeout`.

**Cause.** An answer that proved nothing and had taken over a second was always asked for again.

**Fix.** It is asked for again twice at most.

**Test.** `Agreement.ALinkThatIsAlwaysSlowDoesNotKeepALeaderAsking`.
