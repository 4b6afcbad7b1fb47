# Bug 2062: `Disconnect` trusts a position

**Found** before 0.10.0 by a model that had not written the code, with random scripts beside NEST 3.11. No release has it.

**How it shows.** `nest.Disconnect(nest.GetConnections()[::2])` removed other connections than NEST does, even on one thread and without random numbers.

**Cause.** NEST's order of connections is not always spikemux's. Setting by position is refused where that matters, but removing did not ask.

**Fix.** Both use the same check, and `--any-connection-order` lifts it.

**Test.** `test_connections_go_by_their_position_only_if_nest_agrees_on_it`.
