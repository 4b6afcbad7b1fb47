# Bug 1295: under MPI, nothing guards against replaced machines

**Found** in 0.8.2 by a model that had not written the code, and tested the promises.

**How it showed.** Nodes a, b, c and d had local folders. A job on a, b, e and f saved step 900, and then a and b lost their folders. A job on the first four went on from step 500 without a word.

**Cause.** The guard against replaced machines was a new secret, and a job under MPI has no secret.

**Fix.** [The witness](../witness.md) is the library's, so it holds for every transport. A job takes the folder from which it was submitted, or the home folder. If the nodes share neither, a job that lacks a disk needs `--accept-missing-disks`.

**Test.** `replaced_nodes_take_no_step_back` in `tests/cli/jobs/test_tasks.py`.
