# Bug 92: a bad sector in the copy of the model stopped every resume

**Found by.** A model that tested the disks of 0.4.0 independently.

**How it showed.** A machine that got EIO from a file in `model/` exited with 3 at every `resume`.

**Cause.** Only wrong or missing bytes counted as damage.

**Fix.** So does a `BrokenFile`, and the machine fetches the model. A lack of descriptors, memory or permission stays an
error.

**Test.** `tests/cli/folders/test_identity.py`: `test_a_copy_of_the_model_that_cannot_be_read_is_fetched_again`.
