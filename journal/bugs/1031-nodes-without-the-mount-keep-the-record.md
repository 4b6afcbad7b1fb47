# Bug 1031: nodes without the shared mount can keep the only copies of a job's record

**Open.**

**Found by.** A model that had not written the code, testing jobs of 0.8.1, as a lead. Another repeated it under Slurm.

**How it shows.** `job.sh` runs over MPI. Two nodes have lost the shared mount, and can write to its mount point. The job ends with 0, and `status` calls the shared folder finished.
But `spikes` refuses that folder, since the record lies below the two mount points, where a new mount hides it. No file is lost, and the refusal says that the record is on the first machine.

0.8.1 shows it with the first and third of four nodes. Since the copies lie otherwise (bug 962), it took the first two of three nodes; with four to six nodes, no pair that includes the first showed it.

Over TCP, that case ends alike: no node meets another, so the script goes on with the second alone, and the whole run lies below its mount point. The shared folder says `failed`.

**Cause.** MPI allows a folder on each node's disk, so such a node counts as a disk of its own, and may be chosen to keep the record. Nothing tells the ranks that `job.sh` expects one folder, nor a lone node whether its folder is the shared one.

**Fixes that were weighed.** None was built.

- Refuse several disks under `job.sh`. One lost mount would then end a job that now finishes with a right record.
- State the disks as a fact, and let the script leave such a node out. The fact comes after the ranks have met, so they may save on the stray disks before the script ends the step.
- Check before the ranks meet. This looks right: a folder that two nodes see is the shared one, and the ranks' bytes of `lock` show who sees it. A node that is alone while others share would fail early, and be left out.
  It needs a further collective call with a time limit in the start, and says nothing if every node is alone, as in the case of three.

**Test.** `test_a_job_that_ends_well_leaves_its_record_in_the_shared_folder` in `tests/cli/test_job_mounts.py` is expected to fail.
