# Bug 1130: a copied folder that rejoined lost its own options

**Found** in 0.8.2's tests by a model that had not written the code. It came with the fix of [1055](1055-restored-machine-keeps-the-trials-timeout.md), and no release has it.

**How it showed.** One machine failed, its folder was copied to a new disk, and it was resumed while the others waited. Its `--timeout 60 --workers 2` silently became another machine's.

**Cause.** A copy whose mark was later than any in the terms counted as a tried backup. But a machine that comes late gets the terms of the command's start, so every copy made since then counted.

**Fix.** That test now applies only to a machine that had a say in the terms, where it is exact. So a tried backup that comes late keeps its own options of the trial, as in 0.8.1. That is part of [1135](1135-a-trials-own-options-survive.md).

**Test.** `a_copy_that_was_never_tried_keeps_its_own_options_when_it_joins_waiting_machines` in `tests/cli/test_tried_backups.py`.
