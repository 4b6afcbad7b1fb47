# Bug 292: a dead machine and a slow reader together failed a start

**Found** by the model that fixed the cluster, from a lead of an earlier test.

**How it showed.** Of three machines with `--evict-after`, one was dead and one read its model for longer than `--timeout`. The third exited with 3, and named both as silent.

**Cause.** The timeout rested only while every missing machine was reading.

**Fix.** With `--evict-after` it rests while any is, up to `--progress-timeout`, since that one may make the majority. A majority that stands without it
still evicts it in time.

**Test.** `tests/cli/machines/test_slow_starts.py`: `a_slow_reader_that_makes_the_majority_is_waited_for_beside_a_dead_machine`.
