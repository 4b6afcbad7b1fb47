# Bug 2603: a loaded model lost its NESTML file

**Found by.** A model that tested 0.10.0 and had not written it.

**How it showed.** After `Model.load`, `run` did not find the file, and a model that was saved elsewhere took a namesake.

**Cause.** Python located only edge files.

**Fix.** NESTML files are located by the same two functions.

**Test.** `test_a_loaded_model_keeps_its_own_file`.
