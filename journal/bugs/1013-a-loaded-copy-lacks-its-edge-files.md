# Bug 1013: in Python, a loaded copy of a run's model lacked its edge files

**Found** in 0.8.1 by a model that had not written the code, in its test of the fix of bug 873.

**How it showed.** `branch(origin, out, model=Model.load(copy))` could not read `edges_0.rows`.

**Cause.** The package wrote the file's name as a path from its temporary folder, and `branch` looks in the origin only for the bare name.

**Fix.** The package keeps that name if no such file lay beside the copy when it was loaded. A first form looked only later, so a model whose run had been removed meanwhile took another origin's edges; a tester saw that. Letting `branch` ignore the folder was rejected: a mistyped path to another run's edges would then give the origin's.

**Test.** `a_loaded_copy_of_a_runs_model_finds_the_origins_edge_files` and `a_model_whose_run_is_gone_does_not_take_another_runs_edges` in `tests/python/test_commands.py`.
