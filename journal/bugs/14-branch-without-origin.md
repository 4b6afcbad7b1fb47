# Bug 14: a `branch` without an origin resumed whatever `--out` held

**Found by.** A model that tested the operator's work on the folders of 0.4.0 independently.

**How it showed.** With `--hosts` and a mistyped origin, `--set` was dropped, and the run in `--out` went on with status
0.

**Cause.** Such a machine turned its command into a `resume`.

**Fix.** It keeps the command. It refuses a folder that holds a run, like any `branch`, and compares its changes with
the branch that it gets from the others. Only a machine that lacks both the origin and the file of `--model` goes by the
others' word.

**Test.** `tests/cli/folders/test_identity.py`: `test_a_branch_without_an_origin_stays_a_branch`,
`test_a_machine_with_another_branch_is_turned_away`.
