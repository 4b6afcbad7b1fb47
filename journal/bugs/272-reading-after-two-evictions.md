# Bug 272: after two evictions, reading `V_m` ended a script with status 2

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that tested what a modeller gets from 0.5.0.

**How it showed.** Two neighbours among five hosts were lost in different `Simulate`s. The reading found no intact state
of one rank.

**Cause.** A reading branches from the run before the last change. Only a run that goes on saves anew after an eviction,
so that one had lost both copies of a part.

**Fix.** The runner knows which hosts saved each run. Before it goes on from one that has lost two neighbours, it
computes that again from step 0. With several hosts, the past stages' models stay in the temporary folder for that.
Saving the older run anew after each eviction would be quicker, but does not help if both are lost in one `Simulate`.

**Test.** `tests/python/test_nest_lost_hosts.py`:
`test_the_state_can_be_read_after_two_neighbours_were_evicted_in_turn`.
