# Bug 655: an edge file's name in `model.document` was taken from the working folder

**Found** in 0.7.1 by a model that had not written the code, in its test of scripts and the other clients.

**How it showed.** A model that was loaded from and saved to `rat/` got `mouse/lesion.csv`.

**Cause.** A relative name went to `relpath`.

**Fix.** Such a name is looked for beside the loaded file, beside the saved one and in the working folder, and refused if it names different files.
Taking only the model's folder would have broken programs that mean the working folder.

**Test.** `tests/python/test_model_values.py`: `a_relative_name_in_the_document_must_mean_one_file`.
