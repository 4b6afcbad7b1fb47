# Bug 22: a host's own save left out waiting deliveries

**Found by.** It stood in the manual as a rule, and a model that tested the library of 0.4.0 repeated it.

**How it showed.** A host with `delay_of` that saved in its own loop without `deliver_waiting` resumed to a wrong
record, with status 0.

**Cause.** Deliveries waited by default, and only `run()` could tell the dispatcher of a save.

**Fix.** Outside `run()`, nothing waits unless that `deliver` is given `Then::next_interval`. If rows then still wait at
`close()`, or the host joins and goes on without them, that is a `UsageError`. Loops that do not give the new argument
lose the overlap with the next exchange.

**Test.** `SortedStorage.AHostsOwnLoopMaySaveAfterAPlainDeliver` and `WhatWaitsIsNotLostInSilenceAtAJoinOrAtTheEnd` in
`tests/exchange/sorted_test.cpp`.
