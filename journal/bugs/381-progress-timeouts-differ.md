# Bug 381: a hung disk ended the run if another machine had a shorter `--progress-timeout`

**Found** by a model that read the agreement process, and shown on the real programs.

**How it showed.** One machine had `--progress-timeout 12`, and the others 600. The disk of one of those hung. All exited with 3 instead of evicting it.

**Cause.** A machine declared its ranks hung shortly before its own limit, but the others' ranks give up by theirs.

**Fix.** A member's state has its own limit, and the shortest of those that it hears. So the leader passes the shortest on, and it is forgotten when its machine leaves.

**Test.** `a_hung_disk_is_evicted_before_the_least_patient_machine_gives_up` in `tests/cli/evictions/test_failing_machines.py`.
