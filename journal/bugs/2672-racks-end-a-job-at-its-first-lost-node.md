# Bug 2672: `--racks` ended a job at its first lost node

**Found** by a model that tested the operator's tools of 0.10.0.

**How it showed.** The job repeated `--racks a,a,b` for two nodes, was refused with status 2, and gave up.

**Cause.** `spikemux-job` rewrote `--processes` and `--shares` for the nodes that were left, but not `--racks`.

**Fix.** It then gives `--racks none`. A job's folder is shared, so racks place nothing.

**Test.** `racks_are_dropped_with_a_node` in `tests/cli/jobs/test_job_faults.py`.
