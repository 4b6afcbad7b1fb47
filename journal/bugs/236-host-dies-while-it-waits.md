# Bug 236: a host that died while it waited for a `Simulate` was not evicted

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that tried to break the later fixes of scripts.

**How it showed.** Despite `--evict-after`, the others exited with 3 after `--timeout`.

**Cause.** A request stayed valid however long its host had been silent.

**Fix.** Once all have come, the first host forgets the requests and has them repeated, which costs a round trip for
each meeting.

A host could still die between that roll call and the start of a new run, and the program evicts nobody who has never
joined it. So when a new run stops before its first step, the scripts meet again, and start it anew if a majority finds
others missing. The runs can give up a whole `--timeout` apart, which failed 2 of 36 scripts with a random kill, so that
meeting waits for three. An eviction there costs one to three `--timeout`s, and a minority waits four. The first host
also stops waiting for its order's receipts once a majority has it and the rest are silent, so that all start together.
After that, 70 of 70 scripts went on rightly after a random kill of host 1 or 2.

Two gaps were left: nobody led that meeting if host 0 was the one that died, and among five or more hosts a majority evicted a
healthy one whose run was still waiting. Now a host counts as alive there while anything answers at its port, its script or its run,
and the lowest such host leads. Two may lead in a cut cluster, so until a run has ended again, a majority is counted among all who were
there before the first failed start. Five hosts can thus lose two at successive failed starts, and not three.

**Test.** `tests/python/test_nest_host_faults.py`: `test_a_majority_goes_on_without_a_host_whose_script_has_ended` and
`test_a_majority_goes_on_without_a_host_that_dies_between_the_meeting_and_the_run`.
`tests/python/test_nest_lost_starts.py`: `test_a_host_that_gives_up_a_timeout_later_is_not_evicted_with_a_dead_one` and
`test_the_third_host_gets_the_record_if_the_first_follows_the_second_as_a_reading_starts`.
