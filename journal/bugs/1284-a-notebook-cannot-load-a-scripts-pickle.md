# Bug 1284: a notebook could not load a script's pickle

**Found** in the tests of 0.8.2 by a model that had not written the code. The first fix of bug 1270 caused it, and no release has it.

**How it showed.** A pickle that held `nest.random.uniform` failed with "No module named 'nest'".

**Cause.** A script's functions named `nest` as their module.

**Fix.** That was undone.

**Test.** `the_functions_can_be_pickled` in `tests/python/test_nest_scripts.py`.
