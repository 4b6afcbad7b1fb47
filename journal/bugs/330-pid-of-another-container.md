# Bug 330: SIGTERM waited for a paused rank in another container

**Found** by a model that tested the fix of bug 147, which caused it. No release has it.

**How it showed.** With a pid namespace for each task, a stop waited out `--timeout` instead of 10 s.

**Cause.** A rank looked the other's pid up in its own `/proc`, and saw itself running.

**Fix.** A status file names its pid namespace, in a last field that earlier releases pass over. A rank of another namespace is not taken for starved.

**Test.** The test with `another_container` in `tests/cli/machines/test_starved_ranks.py`.
