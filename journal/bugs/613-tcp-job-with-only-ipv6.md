# Bug 613: a TCP job failed on nodes that have only IPv6

**Found by.** A model that had not written the code, testing 0.7.1 against the manuals of the systems that it runs on.

**How it showed.** The ranks had no word from each other, although `--hosts` worked there.

**Cause.** `listen_on_free_port` had its own code for listening, for IPv4 only. `--interface` knew only IPv4 too.

**Fix.** It uses the transport's, which listens on both. `--interface` takes an IPv6 address that is not link-local, if there is none of IPv4.

**Test.** `tests/cli/jobs/test_slurm.py`: `tasks_meet_on_nodes_with_only_ipv6`.
