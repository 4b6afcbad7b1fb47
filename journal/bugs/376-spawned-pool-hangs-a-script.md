# Bug 376: a script whose pool used `spawn` or `forkserver` never ended

**Found by.** A model that tested PyNEST scripts.

**How it showed.** Each worker died at `import nest`, and the pool replaced it for ever. Beside a real NEST, the workers used that.

**Cause.** `nest` stood only in the script's `sys.modules`.

**Fix.** A small `nest.py` on the script's `sys.path` gives the package, with the options from the environment. The runs in `--out` are counted in a file that all workers share.
With `--hosts` or `--write-model`, such a worker's `Simulate` is refused by name. An error at its import would hang the pool again.

**Tests.** `test_workers_that_import_the_script_anew_get_this_nest_and_its_options` and `test_such_a_worker_writes_no_model` in `tests/python/test_nest_children.py`.
