# Bug 362: a leader that comes back begins the wait for an eviction anew

**Found** by a model that tested the fix of bug 329. Earlier releases have it too.

**How it shows.** Late in the wait for a dead machine, the leader is cut off for 2 s, or its agreement process is restarted. Nobody is evicted, and all exit
with 3 at `--timeout`. Nothing saved is lost.

**Cause.** It leads again as soon as it is heard, and goes by its own counts, which have begun anew. The followers' count never reaches it.

**Fix.** A member's state names the machines that its leaders have missed for so long that its ranks are about to give up. A leader evicts those once its own calls
have gone unanswered for a second in a majority. Sending the counts themselves would take bytes for each missing machine in every message; this takes a bit for each machine.

**Tests.** `tests/cli/evictions/test_restarted_leader.py`, and `Agreement.ALeaderThatComesBackGoesByItsFollowersCount`, which also has the cut.
