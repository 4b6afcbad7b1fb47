# Bug 2600: another file of a model ran the old text

**Found by.** A model that tested 0.10.0 and had not written it.

**How it showed.** `--set population.E.model.file=b.nestml` ran the text of `a.nestml`. So did a copy of a run's model in which `file` was edited.

**Cause.** The text was included before the overrides, and nothing said which file it came from.

**Fix.** The document now says so, in `text_of`. A text is dropped if that differs from `file`, or if an option has given the file and not the text. In a copy that 0.9.0 or 0.10.0 wrote, nothing shows an edit of `file`; remove `text` there (bug 2831).

**Test.** `test_another_file_brings_its_own_text`.
