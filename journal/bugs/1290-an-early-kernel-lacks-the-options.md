# Bug 1290: a kernel that a worker used early lacked the command's options

**Found** in the tests of 0.8.2 by a model that had not written the code. The fix of bug 1280 caused it, and no release has it.

**How it showed.** A fork server preloaded a module that used `spikemux.nest`. With `--out`, its workers then kept no run, and the status was 0.

**Cause.** A worker was known by its `sys.path`, which a fork server gets only later.

**Fix.** A process counts as a worker if `import nest` would give this package there.

**Test.** `a_kernel_that_a_fork_server_has_preloaded_has_the_options` in `tests/python/test_nest_scripts.py`.
