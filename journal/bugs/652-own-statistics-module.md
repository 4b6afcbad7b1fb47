# Bug 652: a script's own `statistics.py` was replaced by Python's

**Found** in 0.7.1 by a model that had not written the code, in its test of scripts and the other clients.

**How it showed.** Its `variance` gave another value. From the script's own folder, the command did not start.

**Cause.** The package had imported that name before the script's folder came onto the path, or while `python -m` had the working folder there.

**Fix.** The command takes the working folder off the path before the package imports anything. Before the script starts, it forgets each module that
has a namesake beside the script. Notebooks and spawned workers cannot do either, so the package also no longer imports `statistics`, the likeliest
such name.

**Test.** `tests/python/test_nest_main_module.py`: `a_script_gets_its_own_modules_whatever_their_names`.
