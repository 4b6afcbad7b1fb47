# Bug 709: a link that was cut while MPI started was blamed on nobody

**Found** as a lead by a model that tested jobs, and shown by the model that fixed it.

**How it showed.** Two nodes of a job reached rank 0, but not each other. The attempt timed out, and `job.sh` tried again on the same nodes.

**Cause.** The roll call before MPI's first collective used only the links to rank 0. The collective then hung on another link, and cannot tell on which.

**Fix.** Each rank also calls those whose distance from it, round the ring of ranks, is a power of two. Rings, trees and butterflies use such links. It costs up to 2 log2 P empty messages for each rank.
Calling all would open P² connections. A collective that takes another link can still hang unnamed until the timeout.

**Test.** `an_end_of_a_link_that_is_cut_while_mpi_starts_is_left_out` in `tests/cli/jobs/test_job_faults.py`, where a mock loses the messages.
