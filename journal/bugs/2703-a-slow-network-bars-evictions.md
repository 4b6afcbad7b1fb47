# Bug 2703: a slow network bars evictions

**Found** before any release, by a model that tested the [new watch among launchers](../watching-many-machines.md) and had not written it.

**How it showed.** The links had a round trip of 200 ms, and neither loss nor queue. When 8 of 16 machines lost power, the run exited with status 3 and named healthy machines. With one link cut among 12, nobody was evicted in 170 s.

**Cause.** Slow answers put up to 2 s between calls, but news still expired after 1 s. So healthy machines flickered as silent, which stopped the clock of the dead and reset that of a cut. And a member with slow answers called past nobody, so a lost rack split the rings.

**Fix.** News lasts 5 s if its holder or its subject has slow answers. Those are the cases in which a cut counts at a quarter of the speed, so a dead machine's last word cannot get a neighbour evicted. Such a member calls past a machine after 3 s without news of it.
With `--evict-after 10`, the rack now goes after 15 s, and the end of the cut after 51 s. With 5, the rack goes after 10 s.

Calling past a machine only once its news had expired was tried first. In simulation it was too late for `--evict-after 2`, since a machine without living neighbours fell silent together with them.
Taking the least round trip for the path's own was not tried: launchers first measure when the ranks are in trouble, and the link may be full by then.

**Test.** `Agreement.ALostRackGoesInTimeOnASlowNetwork`, `Agreement.ARackThatIsLostDuringAWaitOnASlowNetworkTakesNoOtherAlong` and `Agreement.TheEndOfACutGoesInTimeOnASlowNetwork`.
