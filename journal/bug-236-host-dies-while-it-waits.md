# Bug 236: a host that died while it waited for a `Simulate` was not evicted

**Found by.** A model that tried to break the later fixes of scripts.

**How it showed.** Despite `--evict-after`, the others exited with 3 after `--timeout`.

**Cause.** A request stayed valid however long its host had been silent.

**Fix.** Once all have come, the first host forgets the requests and has them repeated, which costs a round trip for
each meeting.

A host could still die between that roll call and the start of a new run, and the program evicts nobody who has never
joined it. So when a new run stops before its first step, the scripts meet again, and start it anew if a majority finds
others missing. That costs one `--timeout`; a minority that is left at that moment waits a second one. The first host
also stops waiting for its order's receipts once a majority has it and the rest are silent, so that all start together.

**Test.** `tests/python/test_nest_host_faults.py`: `test_a_majority_goes_on_without_a_host_whose_script_has_ended` and
`test_a_majority_goes_on_without_a_host_that_dies_between_the_meeting_and_the_run`.
