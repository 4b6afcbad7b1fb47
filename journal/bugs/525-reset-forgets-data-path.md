# Bug 525: `ResetKernel` forgot `data_path`, so one result file replaced another

**Found** in 0.7.1 by a model that had not written the code, in its test of PyNEST scripts.

**How it showed.** A loop chose a folder for each condition and then reset the kernel. All conditions wrote one file in the working folder.

**Cause.** `ResetKernel` carried over only `verbosity`.

**Fix.** `settings.py` has a table of what lasts. Trying every attribute in NEST 3.11 showed that sizes of buffers and the `eprop` attributes last
too. As in NEST, an empty `data_path` no longer replaces one that is set.

**Test.** `tests/data/pynest/resets.py` sets, resets and reads each attribute, and must print what NEST 3.11 prints.
