# Bug 237: an error in one host's script ended all, despite `--evict-after`

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that tried to break the later fixes of scripts.

**How it showed.** The others exited with 3, and said that the scripts had parted. No release had it.

**Cause.** A failed script's last word was that of one that had ended well.

**Fix.** It says that it has failed, and counts as missing at once. Without eviction, the first host names it.

**Test.** `tests/python/test_nest_host_faults.py`: `test_a_majority_goes_on_without_a_host_whose_script_has_ended`.
