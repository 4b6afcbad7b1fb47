# Bug 236: a host that died while it waited for a `Simulate` was not evicted

**Found by.** A model that tried to break the later fixes of scripts.

**How it showed.** Despite `--evict-after`, the others exited with 3 after `--timeout`.

**Cause.** A request stayed valid however long its host had been silent.

**Fix.** Once all have come, the first host forgets the requests and has them repeated, which costs a round trip for
each meeting.

A host could still die between that roll call and the start of a new run, and the program evicts nobody who has never
joined it. So when a new run stops before its first step, the scripts meet again, and start it anew if a majority finds
others missing. The runs can give up a whole `--timeout` apart, which failed 2 of 36 scripts with a random kill, so that
meeting waits for three. An eviction there costs one to three `--timeout`s, a minority waits four, and among five or more
hosts a majority may also evict a healthy one whose run is still waiting. The first host
also stops waiting for its order's receipts once a majority has it and the rest are silent, so that all start together.
After that, 70 of 70 scripts went on rightly after a random kill of host 1 or 2. Host 0 is replaced only within a run that
all have joined, as before: if it dies as one starts, the others exit with 3 and keep their last run.

**Test.** `tests/python/test_nest_host_faults.py`: `test_a_majority_goes_on_without_a_host_whose_script_has_ended` and
`test_a_majority_goes_on_without_a_host_that_dies_between_the_meeting_and_the_run`.
`tests/python/test_nest_lost_hosts.py`: `test_the_scripts_meet_again_although_one_run_gives_up_a_timeout_later`.
