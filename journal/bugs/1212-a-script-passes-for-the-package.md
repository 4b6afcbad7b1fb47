# Bug 1212: a script beside the package passed for a part of it

**Found** in the tests of 0.8.2 by a model that had not written the code. 0.8.1 has it too.

**How it showed.** A script in `lib/spikemux_runs`, beside `lib/spikemux`, caught a refusal. The command did not list it, and exited with 0.

**Cause.** The package's own files were known by the start of their paths, without the closing slash.

**Fix.** The prefix has the slash, for all four of its users.

**Test.** `a_script_beside_the_package_is_not_taken_for_a_part_of_it` in `tests/python/test_nest_scripts.py`.
