# Bug 654: `Model.load` led to another edge file than the command

**Found** in 0.7.1 by a model that had not written the code, in its test of scripts and the other clients.

**How it showed.** With `data/../edges.csv`, where `data` is a link, a run of the loaded model took a namesake.

**Cause.** `relpath` and `abspath` drop `data/..` by its letters.

**Fix.** A path is resolved up to its last `..` before anything else looks at it.

**Test.** `tests/python/test_model_values.py`: `two_dots_behind_a_linked_folder_lead_where_they_do_for_the_program`.
