# Bug 855: an export to `/dev/stdout` fails on a non-blocking pipe

**Found by.** A model that had not written the code, testing the last fixes of 0.8.0.

**How it showed.** With a late reader, `spikes --output /dev/stdout` ended after 64 kB with status 1 and "Resource temporarily unavailable". Release 0.7.1 writes all.

**Cause.** Since the fix of bug 815, the export uses a duplicate of the caller's descriptor, which shares its `O_NONBLOCK`. The writer does not wait after `EAGAIN`.

**Fix.** The writer waits for room.

**Test.** `test_an_export_waits_for_a_full_pipe_that_does_not_block` in `tests/cli/results/test_whole_exports.py`.
