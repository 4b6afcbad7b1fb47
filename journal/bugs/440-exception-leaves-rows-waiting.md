# Bug 440: a callback's exception left rows waiting, although the host had not asked for that

**Found by** a model that tested the library.

**How it showed.** A sorted host with `delay_of`, which never gave `Then::next_interval`, could not do an interval again after its callback had thrown: `deliver` threw a `UsageError` about waiting rows.
If it went on to the next interval, the failed one's row ends arrived there.

**Cause.** `deliver` cuts rows whatever `then` is, and passes their ends on last. An exception skipped that.

**Fix.** Such a `deliver` drops them when it throws. If the host has let rows wait, they stay, and it calls `drop_waiting` as the guide says: dropping an earlier interval's would lose them in silence.

**Test.** `SortedStorage.NothingWaitsAfterAPlainDeliverThatThrew`.
