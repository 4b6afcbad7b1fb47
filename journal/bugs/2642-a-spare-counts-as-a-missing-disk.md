# Bug 2642: a spare counts as a missing disk, and hears of no refusal

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** The first `resume` of a run of 0.8.2, with all disks and `--spares 1`, was refused for a missing disk. The spare then waited for `--timeout`.

**Cause.** Only ranks answered the roll of the disks, and only an orderly end was told to those that wait.

**Fix.** Each launcher reports its disk's mark and first part, and the roll counts those of the spares. [A spare hears every ending](../spares-are-members.md#endings), and takes its folder back after a refusal.

**Test.** `a_spares_disk_is_not_missing_when_the_run_gets_its_witness` and `a_spare_with_a_copy_of_another_disk_does_not_stand_for_the_missing_one` and `a_spare_hears_of_a_refusal_and_of_a_failure` in `tests/cli/evictions/test_spares_and_origins.py`.
