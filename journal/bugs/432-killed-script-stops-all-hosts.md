# Bug 432: one host's killed Python ended the script on all hosts

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that killed the hosts of PyNEST scripts.

**How it showed.** With `--evict-after`, a SIGKILL of one host's Python in a `Simulate` made the healthy majority exit with 3. The loss of that whole machine was survived.

**Cause.** The program outlived its script. It took its parent's end as a request to stop, which holds for all machines, or found its temporary folder removed, which ends a run too.

**Fix.** Where the others can go on without it, the script asks the program to die with its parent, so that they see a lost machine. The program also holds the pipe of the process that removes the folder, which thus waits for its end.
`spikemux.run`, and a script that cannot lose a host, still save and stop.

**Test.** `test_the_others_go_on_if_only_a_hosts_python_is_killed_in_a_simulate` in `tests/python/test_nest_ousted_hosts.py`.
