# Bug 2831: another file in a copy of an earlier release's model runs the old text

**Open.**

**Found by.** A model that tested the fixes of bugs 2600 to 2615 and had not written them.

**How it shows.** Copy the `model.toml` of a run of 0.9.0 or 0.10.0, and edit a NESTML model's `file`. `run` and `branch --model` use the old `text`. Nor can `status` name a run in which those releases ignored another `file`.

**Cause.** Those releases wrote no `text_of`, so nothing says which file the text came from.

**What was considered.** A new run could be refused if the named file exists and differs from the text. But a script's model has the same two keys, and rightly keeps the text of its module when the file changes. Scripts would first have to write `text_of`, without making a kept run's model differ. That was not built.

**Test.** `test_another_file_in_a_copy_brings_its_own_text`, as an expected failure.
