# Bug 29: if host 0 was evicted, the others removed the results and exited with 0

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** Two of three hosts finished the run, reported no events, and removed their folders.

**Cause.** Events went to host 0, while the record goes to the first host that takes part.

**Fix.** That host takes host 0's place: its rank becomes 0, and it hands out the events of all Simulates so far, for
which every host notes what its recorders are owed. If its script has already read its rank or its events as one of the
others, it cannot have host 0's results. Then it keeps its run, names it and exits with 3. So does a host that loses the
first one between two runs.

**Test.** `tests/python/test_nest_hosts.py`: `test_the_script_goes_on_without_an_evicted_host`, and
`test_a_host_that_has_acted_as_one_of_the_others_fails_and_keeps_the_record`.
