# Bug 695: a script's own `uuid.py` broke a spawned pool

**Found** in 0.7.1 as a lead of a model that had not written the code, in its test of scripts and the other clients.

**How it showed.** A worker's `Simulate` failed with "module 'uuid' has no attribute 'uuid4'". NEST 3.11 runs the script.

**Cause.** The script's process imports the package before the script's folder is on the path. A spawned worker does so afterwards, and got any namesake of Python's modules from there.

**Fix.** While a worker imports the package, the script's folder is last on the path, and its namesakes are set aside.

**Test.** `tests/python/test_nest_main_module.py`: `a_worker_gets_the_scripts_own_modules_whatever_their_names`.
