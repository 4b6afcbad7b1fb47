# Bug 506: one failed `stat` made a branch forget its origin's changes

**Found** in 0.7.1 by a model that had not written the code, in its test of single disk errors.

**How it showed.** A branch lost its origin's `--set`, the changes of an origin without steps, or the rates and weights of its past. It exited with 0.

**Cause.** `if_there` and `load_past_recordings` took an error for a missing file.

**Fix.** Both ask [the reading layer](../reading-layer.md).

**Test.** `tests/cli/disks/test_failed_calls.py`: `a_failed_stat_drops_nothing_of_an_origins_past` and `a_failed_stat_drops_no_option_of_an_origin`.
