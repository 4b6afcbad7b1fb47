# Bug 418: a spawned worker could import a real NEST

**Found by.** A model that tested the fix of bug 376.

**How it showed.** A script put NEST's folder at the front of `sys.path`. It got spikemux, but its spawned workers got NEST, without `--out` or the layout. So too if a fork server preloaded `nest` from `PYTHONPATH`.

**Cause.** The script finds `nest` in `sys.modules`. A worker found it by `sys.path`, which the script changes again when the worker imports it, and which a fork server does not get.

**Fix.** `nest/workers.py` wraps the one function through which `multiprocessing` starts a Python. That Python first installs a finder for the name `nest`, and the same wrapper for its own workers.
Nothing is imported until the worker asks for `nest`. Other children of the script are untouched, which a `sitecustomize` on `PYTHONPATH` would not have left them.

**Cost.** It relies on `multiprocessing.util.spawnv_passfds`, which Python does not document. Pools that start Python in another way still go by `sys.path`.

**Test.** `test_only_workers_get_this_nest_where_another_comes_first_on_the_path` in `tests/python/test_nest_children.py`.
