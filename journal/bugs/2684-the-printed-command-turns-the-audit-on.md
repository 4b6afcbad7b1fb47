# Bug 2684: the printed command turned `--audit=off` into `--audit`

**Found** by a model that tested the operator's tools of 0.10.0.

**Cause.** `words_for` printed a flag's name, and never its value.

**Fix.** It adds any value but `on`.

**Test.** `a_flag_that_was_turned_off_stays_off` in `tests/cli/input/test_printed_commands.py`.
