# Bug 631: a refusal named a line of a copy that had been removed

**Found** in 0.7.1 by a model that had not written the code, in its test of models.

**How it showed.** A mask left too few partners. The message named line 11 of the run's reformatted `model.toml`, which the refusal had removed.

**Cause.** The build reads the copy.

**Fix.** A projection that is loaded from the copy takes its place for messages from the file that the command gave, together with the survey of its edge file.

**Test.** `tests/cli/input/test_model_refusals.py`: `a_refusal_of_the_build_names_the_users_line`.
