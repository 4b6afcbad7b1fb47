# Bug 329: the loss of the leader during the wait for an eviction ended the run

**Found** by a model that tested the fix of bug 261.

**How it showed.** Of five machines, one died, and host 0 after more than `--timeout` less `--evict-after`. The other three exited with 3.

**Cause.** Only the leader counted the silence, so the next one began anew while the ranks' timeout ran on.

**Fix.** A follower counts for how long its leader has missed a machine. As the next leader it goes by that count, but only at the last moment, and once its
own calls have gone unanswered for a second in a majority. A leader that comes back is bug 362. A single dead machine is evicted before the last three seconds of `--timeout`, whenever its leader is lost. Only a further
fault can put the eviction off until then. If the leader is lost in those seconds too, the run ends at `--timeout`, as promise 4 has it.

**Test.** `Agreement.ALeaderThatIsLostTakesNoCountAlong`.
