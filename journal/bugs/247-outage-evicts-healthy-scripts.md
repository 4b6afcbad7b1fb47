# Bug 247: the end of an outage between two `Simulate`s evicted healthy hosts

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that tried to break the later fixes of scripts.

**How it showed.** One or two of five exited with 3.

**Cause.** The meeting ended as soon as a majority had linked again, since the rest had been silent for long enough.

**Fix.** After a host has returned from a silence, the others get `--evict-after` more, but at most 10 s.

**Test.** `tests/python/test_nest_host_faults.py`: `test_after_an_outage_the_others_get_time_to_link_again`.
