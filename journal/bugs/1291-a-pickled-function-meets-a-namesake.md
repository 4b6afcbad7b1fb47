# Bug 1291: a pickled function fails in a worker beside a namesake of Python's modules

**Found** in the tests of 0.8.2 by a model that had not written the code. 0.8.1 could not pickle the functions at all (bug 1213). **Fixed.**

**How it shows.** The script's folder has a `numbers.py`. A spawned worker gets `nest.Create` before it has imported `nest`, and fails with an error. A pool then waits for ever.

**Cause.** The function is pickled as part of `spikemux.nest`. Only an import of `nest` hides the script's modules while the package loads.

**Fix.** The package's own `__init__` now hides them, so it does not matter what makes a worker import it. It does so only where a script's folder is on the path.
If that has such a namesake, it loads `spikemux.nest` at once, which would otherwise get a second `numbers`, in which NumPy has registered nothing.
Pickling the functions as part of `nest` had been tried first, and was undone since notebooks could not load them (bug 1284).

**Test.** `a_pickled_function_reaches_a_worker_beside_a_namesake_of_pythons_modules` in `tests/python/test_nest_scripts.py`.
