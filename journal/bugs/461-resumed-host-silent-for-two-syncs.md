# Bug 461: a resumed host with a slow disk answered nobody for two syncs, and was evicted

**Found by.** A model that tested the fix of bug 399. Release 0.5.0 has it too.

**How it showed.** Three hosts were resumed at once with `--evict-after 3`, and one's syncs took 3 s. It was evicted, although a host that reads its folder is to be waited for. Nothing saved was lost.

**Cause.** Reading the folder's newest epoch syncs `checkpoints/` and `record/`. That came after the doorman had left, and before the agreement answered in its place.

**Fix.** The member's first state is read before the doorman leaves. A disk that hangs there now costs as long as one that hangs earlier in a start, and no longer only `--evict-after`.

**Test.** `a_machine_that_is_slow_to_read_its_epoch_at_a_resume_is_waited_for` in `tests/cli/disks/test_slow_disks.py`.
