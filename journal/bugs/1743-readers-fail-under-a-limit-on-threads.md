# Bug 1743: readers failed under a limit on the address space

**Found by.** A model that tested the parallel readers of 0.9.0 independently, before the release.

**How it showed.** On 32 cores, `spikes` failed under a `ulimit -v` of 1 GB, and `compare` under one of 2 GB: `cannot start worker 6 of 32`. Release 0.8.2 did both in 200 MB. Login nodes often have such limits.

**Cause.** Each reader started a thread for each core, and each thread reserves about 70 MB for its stack and its heap.

**Fix.** A reader starts at most one thread for each GB of that limit. If it cannot start them, as under `ulimit -u`, it decodes on the caller's thread.

**Test.** `tests/cli/saving/test_long_record.py`: `test_readers_do_without_threads_that_they_cannot_have`.
