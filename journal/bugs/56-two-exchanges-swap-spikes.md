# Bug 56: two exchanges took each other's spikes

**Found by.** A model that tested the library of 0.4.0 independently.

**How it showed.** A host that began two exchanges of one communicator, and delivered the second first, got half of its
deliveries through the wrong one.

**Cause.** All exchanges share one stream, and a frame named only its interval.

**Fix.** Each `connect()` takes the next number of its epoch, and frames carry it. A second exchange beside an open one
is a `UsageError`, as is a frame with another number, which shows processes that take their exchanges in different
orders. A frame grows by one byte; the protocol's version is 5.

**Test.** `SharedStream.*` in `tests/exchange/shared_stream_test.cpp`.
