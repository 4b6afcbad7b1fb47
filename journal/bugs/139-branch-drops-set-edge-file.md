# Bug 139: `branch --model` dropped the origin's `--set` of an edge file

**Found by.** A model that tested the inputs and outputs of 0.4.0 independently.

**How it showed.** The unchanged model file was refused: "projection 1 differs in its edge file".

**Cause.** A run's copy renames all edge files, so comparing it with the given file could not show which ones `--set`
had named, and the key was skipped.

**Fix.** Always taking the origin's copy would hide a user's edit of the file. So the copy of a file that `--set` named
is called `edges_N_set.csv`, and a branch takes that copy where its file still has the given name. An origin of 0.4.0
has not kept this: a branch from it is still refused by name, until the `--set` is repeated.

**Test.** `tests/cli/models/test_stored_edges.py`: `test_a_branch_keeps_the_edge_file_that_its_origin_was_set_to`.
