# Bug 2788: old disks take an unreadable pointer for none

**Found** by a model that tested the changes for 0.11.0 and had not written them. Release 0.10.0 has it too.

**How it shows.** It takes three faults: old disks, a replaced witness that is mounted again, and pointers that cannot be read. `resume` or `branch` then goes back to the old step without a word.

**Cause.** A failed look refused a start only if its disks named no witness.

**Fix.** One rule holds for all starts: a pointer that cannot be read refuses the command, and `branch` too. Recoveries within a command look for none.

A model that tested this found that one flipped bit in a pointer then barred a sound run, and that `branch` passed over a damaged pointer. So each place has the pointer twice, and only the loss of both refuses a command.

The price is that a hanging home folder now stops the start of a run whose witness is sound, until the user adds `--new-witness`. A narrower rule was to go on if any place answers. It lost, since a start may have failed to write just that one.

**Test.** `one_damaged_pointer_stops_no_run` and `nor_do_they_if_the_pointers_cannot_be_read` in `tests/cli/witness/test_pointers.py`.
