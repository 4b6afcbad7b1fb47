# Bug 466: a resumed host answers nobody while a write of its start is slow

**Found by.** A model that tested the last fixes of 0.5.1. It is a remainder of bug 461. Release 0.5.0 has it too.

**How it shows.** Three hosts are resumed with `--evict-after 5`. On one, a write of the fetched model or of the status file takes 15 s, and it is evicted. A sync that is as slow is waited for.
Nothing saved is lost.

**Cause.** The thread that polls the agreement makes these calls itself, in `Startup::fetch_file`, `fetch_model` and `Startup::show_waiting`.

**Why it is open.** No fix was tried.

**Test.** `a_machine_that_is_slow_to_write_the_fetched_model_is_waited_for` in `tests/cli/disks/test_slow_disks.py`, which is expected to fail.

**Mended.** A resume evicts nobody, and other threads make those writes; see [votes in memory](../votes-in-memory.md).
