# Bug 1280: importing `nest` reset a worker's kernel

**Found** in the tests of 0.8.2 by a model that had not written the code. The fix of bug 1270 exposed it, and no release has it in this form.

**How it showed.** A script had `import spikemux.nest as nest`. Its spawned worker set a resolution, and lost it when it got a pickled function.

**Cause.** A worker's kernel got the command's options only through an import of `nest`, which started a new one.

**Fix.** A worker's first kernel has the options, whichever name has led to it, and the import keeps that kernel.

**Test.** `a_worker_has_one_kernel_with_the_options_under_both_names` in `tests/python/test_nest_scripts.py`.
