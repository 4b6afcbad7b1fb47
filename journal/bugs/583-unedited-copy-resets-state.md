# Bug 583: an unedited copy of the model resets the state of a run of 0.7.0

**Found by.** A model that had not written the code, testing the operator's tools of 0.7.1.

**How it showed.** `branch --model` with a copy of `model.toml` set all potentials anew.

**Cause.** The origin's text had been rewritten to `biased_redraw`, so the copy looked edited.

**Fix.** [One judgement](../one-judgement.md) rewrites no text.

**Test.** `test_an_unedited_copy_of_a_biased_model_changes_nothing` in `tests/cli/releases/test_earlier_mistakes.py`.
