# Bug 236: a host that died while it waited for a `Simulate` was not evicted (fixed in part)

**Found by.** A model that tried to break the later fixes of scripts.

**How it showed.** Despite `--evict-after`, the others exited with 3 after `--timeout`.

**Cause.** A request stayed valid however long its host had been silent.

**Fix.** Once all have come, the first host forgets the requests and has them repeated, which costs a round trip for
each meeting. Still open, and not tried: a host that dies between that roll call and the start of a new run, which
evicts nobody who has not joined it. `test_a_majority_goes_on_without_a_host_that_dies_between_the_meeting_and_the_run`
shows it, and is expected to fail.

**Test.** `tests/python/test_nest_host_faults.py`: `test_a_majority_goes_on_without_a_host_whose_script_has_ended`.
