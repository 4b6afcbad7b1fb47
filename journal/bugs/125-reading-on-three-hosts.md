# Bug 125: with three hosts, reading `V_m` or learned weights ended the script

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** The third host held no record, and none held all parts of a checkpoint.

**Cause.** Each host exported from its own folder.

**Fix.** The first host reads and answers the others. Learned weights get into its record by a `weight_sampler`. That
needs a link between the scripts, which is made on the first host's own port between two runs (bug 204), and signs each
message with the secret. It is a star. Keeping the record on all hosts would have needed no link, but would not mend bug
126.

**Test.** `tests/python/test_nest_hosts.py`: `test_every_host_reads_and_sets_the_state_and_learned_weights`.
