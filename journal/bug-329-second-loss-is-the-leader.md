# Bug 329: the loss of the leader during the wait for an eviction ended the run

**Found** by a model that tested the fix of bug 261.

**How it showed.** Of five machines, one died, and host 0 after more than `--timeout` less `--evict-after`. The other three exited with 3.

**Cause.** Only the leader counted the silence, so the next one began anew while the ranks' timeout ran on.

**Fix.** A follower counts for how long its leader has missed a machine. As the next leader it goes by that count, but only at the last moment, and once its
own calls have gone unanswered for a second in a majority. A leader that is lost in the last three seconds before `--timeout` still ends the run, as any second
loss then does. So does a restart of the leader's agreement process during the wait, since the new one begins the count anew (bug 362). **Both are open.**

**Test.** `Agreement.ALeaderThatIsLostTakesNoCountAlong`. The restart is the expected failure in `tests/cli/test_restarted_leader.py`. The late loss has no test of its own: with two
losses, the eviction comes 5 s before the timeout, and the run went on.
