# Bug 2956: an edited copy of a script's model was refused once its NESTML file had changed

**Found** by a model that tested the fix of [bug 2831](2831-another-file-in-an-old-copy-runs-the-old-text.md), and had not written it.

**How it showed.** `branch --model` refused an edited copy of the model of a script's branch, after a comment in the `.nestml` file had changed.

**Cause.** A script gives a model's `text` without `text_of`, and the run stored it so. That looked like a copy from an earlier release.

**Fix.** Loading a model adds `text_of` to every text that has a `file`, so each new copy has it. The check of a user's model reads the file as it stands, and is as strict as before. A script's requests are the same, so its kept runs go on.

**Test.** `test_an_edited_copy_of_a_scripts_model_keeps_its_text_without_the_file` in `tests/python/test_nest_nestml.py`.
