# Bug 126: reading `V_m` on rank 0 alone waited out the timeout

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** The other host had ended, and host 0 exited with 3.

**Cause.** A reading repeats the simulation, which takes all hosts.

**Fix.** The scripts meet before each `Simulate`, at `ResetKernel` and at their end, and until then take part in any run
that another's reading needs (bug 125). So a host's script now ends only with the first host's.

**Test.** `tests/python/test_nest_hosts.py`: `test_one_host_reads_while_the_others_go_on_or_end`.
