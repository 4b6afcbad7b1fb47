# Bug 2831: another file in a copy of an earlier release's model runs the old text

**Found by.** A model that tested the fixes of bugs 2600 to 2615 and had not written them.

**How it showed.** Copy the `model.toml` of a run of 0.9.0 or 0.10.0, and edit a NESTML model's `file`. `run` and `branch --model` used the old `text`. Nor can `status` name a run in which those releases ignored another `file`.

**Cause.** Those releases wrote no `text_of`, so nothing says which file the text came from.

**Fix.** A new run refuses a `text` without `text_of`, unless the named file holds it, or `copy_id` shows that the model is a run's unedited copy. A running script is not asked, so its kept runs stay the same models. `--write-model` writes `text_of`.
A missing file is refused too, since a mistyped name would otherwise run the old text. Which file an earlier release ignored is stored nowhere, so such runs cannot be named.

**Test.** `test_another_file_in_a_copy_does_not_run_the_old_text` and the next in `test_misread_nestml.py`.
