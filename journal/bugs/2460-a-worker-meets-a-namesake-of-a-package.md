# Bug 2460: a worker fails beside a script's `numpy.py` or `spikemux.py`

**Found** before 0.10.0 by a model that had not written the code, and tested the mend of [1291](1291-a-pickled-function-meets-a-namesake.md). No release has it.

**How it shows.** The script's folder has a `numpy.py` or a `spikemux.py`. A spawned worker's `import nest` fails with `ModuleNotFoundError`. It worked in 0.9.0.

**Cause.** That mend hid the folder only if it had a namesake of Python's own modules, and only from inside the package, which a `spikemux.py` keeps from being found.

**Fix.** The folder is hidden whenever it is on the path. The worker's `nest.py` hides it before it looks for the package. Workers of `multiprocessing` find the package as they find `nest`, so a pickled function works there too.

**Test.** `a_worker_gets_nest_beside_a_namesake_of_a_package` in `tests/python/test_nest_scripts.py`.
