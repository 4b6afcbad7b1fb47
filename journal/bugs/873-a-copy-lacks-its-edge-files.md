# Bug 873: a copy of a run's model was refused if it had an edge file

**Found** in 0.8.0 by a model that had not written the code, in its test of models and scripts.

**How it showed.** `branch --model` with a copy of the origin's `model/model.toml`, as the manual advises, said "cannot read the edge file edges_0.rows".

**Cause.** Only an edge file from `--set` was looked for in the origin's folder.

**Fix.** So is one that has a stored file's name, is what the origin has or was given for that projection, and is not beside the copy.

**Test.** `tests/cli/branches/test_branch_files.py`: `a_copy_of_the_runs_model_finds_the_origins_edge_files`.
