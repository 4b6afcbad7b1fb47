# Bug 610: a script took Slurm's node names for host names

**Found by.** A model that had not written the code, testing batch jobs of 0.7.1.

**How it showed.** With `NodeName=compute[1-2] NodeHostname=node[1-2]`, its machines never met.

**Cause.** `scontrol show hostnames` only expands a list of node names.

**Fix.** The tasks ask Slurm for each node's `NodeAddr`, which costs one request each. Where Slurm keeps that private, the name has to do.

**Test.** `tests/python/test_nest_slurm.py`: `a_nodes_name_need_not_be_a_host_name`.
