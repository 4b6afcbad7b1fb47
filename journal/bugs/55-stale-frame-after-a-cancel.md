# Bug 55: a stale frame was applied after a cancel

**Found by.** A model that tested the library of 0.4.0 independently.

**How it showed.** After `cancel_exchange` and `connect()`, an interval that was done again delivered the cancelled
try's spikes.

**Cause.** `connect()` forgot the exchange under way, but only a new epoch emptied the stream of frames.

**Fix.** The streams count the messages that are sent and taken. `connect()` sums the difference over all processes;
unless that is 0, each tells its peers how many it has sent, and they take and drop the rest. It costs one small
reduction for each `connect()`. An interval that is dropped without a cancel or a join, which was a lead, is now a
`UsageError`.

**Test.** `SharedStream.AnIntervalThatIsDoneAgainHasOnlyItsNewSpikes` and `Reconnecting.*` in
`tests/exchange/shared_stream_test.cpp`.
