# Bug 238: a script that waited for all its children hung

**Found by.** A model that tried to break the later fixes of scripts.

**How it showed.** After a `Simulate`, `os.wait()` never returned. No release had it.

**Cause.** The shell that removes the temporary folder (bug 202) was the script's child.

**Fix.** It runs in the background of a shell that ends at once. Only a script that adopts orphans, such as process 1,
still gets it as a child.

**Test.** `tests/python/test_nest_children.py`: `test_a_simulate_leaves_no_child_to_wait_for`.
