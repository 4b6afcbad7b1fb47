# Bug 2863: a start that reaches no pointer goes back to an old step

**Open.** It is what the fixes of [2560](2560-another-working-folder-hides-the-witness.md) and [2563](2563-a-replaced-witness-comes-back.md) left.

**How it shows.** The disks are empty, or older than the run's present witness. The command shares no home folder, secret's folder or witness with the run's last start. It then computes saved steps again, without a word.

**Why it stays.** Such a start reads the same bytes as one whose run never went further, and that one must be allowed. [The pointers](../witness-pointers.md#what-no-rule-can-end) have the argument.

**Test.** `nor_do_they_if_the_later_start_had_other_places_for_its_pointers` in `tests/cli/witness/test_pointers.py` is an expected failure.
