# Bug 320: after a reading of weights had lost hosts 1 and 0, the successor had no record

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that tried to break the fixes of bugs 271 and 272.

**How it showed.** The weights were right, but reading `n_events` then ended the script with status 2, and no file was written.

**Cause.** A run's record is on the first two hosts that saved it. Weights are read in a run of their own, so nothing saved the
latest run anew, and only a run that went on from it asked whether it was lost.

**Fix.** The rule of [bug 319](319-second-neighbour-dies-in-a-start.md): no reading ends while the latest run is lost. That
repeats the simulation from step 0, and the reading. The first host also forgets what runs have provided whenever hosts are
evicted, since those runs may be lost in the same way.

**Test.** `tests/python/test_nest_lost_starts.py`:
`test_the_third_host_gets_the_record_if_the_first_follows_the_second_as_a_reading_starts`.
