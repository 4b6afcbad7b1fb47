# Bug 784: a moved run is refused after one failed start

**Found** before 0.8.0 by a model that had not written the code, and tested the guards against evicted and replaced machines.

**How it showed.** All folders of a run were copied, and the first `resume` failed when only some had their new mark. The next one demanded `--accept-lost-steps` and a new secret. No release has this bug.

**Cause.** The folder with the new mark was now an original, so the others, which still counted as copies, were passed over.

**Fix.** A copy counts as staying once it has joined an epoch itself, which `joined_itself` in `machine-N.json` tells. That was fixed while the finder tested an earlier build.

**Test.** `a_run_that_was_copied_whole_needs_none_after_a_crash_between_its_first_marks` in `tests/cli/witness/test_replaced_machines.py`.
With the fix taken out again, the test was seen to fail.
