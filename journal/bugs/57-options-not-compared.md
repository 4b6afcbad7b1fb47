# Bug 57: `run()` did not compare the processes' options

**Found by.** A model that tested the library of 0.4.0 independently.

**How it showed.** With another digest on one rank, the record was of neither model. With another last step or period,
the run hung.

**Cause.** Each process checked only its own options, and compared its digest only with its own files.

**Fix.** After every join, one reduction compares the last step, interval, policy and origin, and one after `connect()`
the digest and placement. A difference is a `UsageError`, before anything is stored. Paths are not compared, since
mounts differ.

**Test.** `Calls.ThatDifferAreRefusedBeforeAnythingIsStored` in `tests/checkpoint/calls_test.cpp`.
