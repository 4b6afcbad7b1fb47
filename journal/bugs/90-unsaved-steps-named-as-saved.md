# Bug 90: the last lines named unsaved steps as saved

**Found** by a model that tested 0.4.0 independently, in its test of the operator's commands.

**How it showed.** A run that had ended inside an interval was extended and failed. It named the whole of that interval as saved.

**Cause.** `name_interval` rounded up to the interval's end, which suits only its other use, the message about a wait.

**Fix.** It names the steps up to the given one, and the message about a wait rounds up for itself.

**Test.** `tests/cli/saving/test_endings.py`: `the_last_lines_name_only_steps_that_are_saved`.
