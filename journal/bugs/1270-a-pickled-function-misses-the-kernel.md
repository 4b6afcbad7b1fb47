# Bug 1270: a pickled function of `nest` acted on a kernel that was then reset

**Found** in the tests of 0.8.2 by a model that had not written the code. The fix of bug 1213 caused it, and no release has it.

**How it showed.** A spawned pool had `nest.SetKernelStatus` as its initializer, and imported `nest` only in its tasks. The workers simulated with the default resolution.

**Cause.** The function was pickled as part of `spikemux.nest`. Only an import of `nest` starts a worker's kernel, so that came after the call.

**Fix.** At first, a script's functions named `nest` as their module. That caused bugs 1280 and 1284, and was undone. The fix of [1280](1280-importing-nest-resets-a-workers-kernel.md) mends this one too.

**Test.** `a_pickled_function_acts_on_the_kernel_that_its_worker_imports_later` in `tests/python/test_nest_scripts.py`.
