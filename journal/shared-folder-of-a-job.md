# How a job knows that its folder is the shared one

**The problem.** A node that lacks a mount may be able to write below the mount point. Nothing that it sees there tells it so. In 0.8.2 each task created the folder that it
missed, and a job could end with 0 and its record hidden on one node ([1031](bugs/1031-nodes-without-the-mount-keep-the-record.md), [1297](bugs/1297-one-lost-mount-hides-a-job.md)).

| Option | Verdict |
| --- | --- |
| The folder must exist | A stale folder below the mount point passes, and 0.8.2 has left such folders. |
| The script makes the folder, with a random name in it | The script runs on the first node, which may be the one without the mount. |
| Make it at submission, and give the job its random name | Complete, but `sbatch` runs none of our code. Every job would need another command than in 0.8.2, and one with the old command would wait in the queue only to be refused. |
| Ask the kernel whether the folder is on a network file system | A guess: a mount point may lie on any local disk, and a workstation's Slurm has only those. |
| Store that two nodes have seen the folder | Built first. Two nodes can share what lies below an inner mount ([1360](bugs/1360-two-nodes-share-what-lies-below-a-mount.md)). |
| **Store that all nodes which can write to it, and at least two, have seen the folder** | Chosen. |

**The rule.** A task enters only a folder that holds `is-shared`. In one step, each node leaves a note in the folder. In a second, a node that sees all notes makes the mark.
So if a node has written below its mount point, no folder gets it. The mark lasts, so a requeued job or a last healthy node needs no second proof, and
the script skips the step when it sees the mark. The user needs no second node either. The node that submitted the job does, since it may have lost the mount meanwhile ([1441](bugs/1441-the-submitting-node-marks-its-mount-point.md)).

If no node sees the mark, the script asks the user for it and ends with 2. Otherwise a task without the mark refuses the run, and the script leaves out a node that twice refuses what others accept.

**What it costs.** A job of one node needs the mark from its user. So does a folder's first job if a node can write below the mount point, or if one of two nodes hangs, since nothing tells which is right.
A node without the mount is left with a folder that holds only its note.

**What it does not cover.** If all working nodes lack an inner mount and share the mount point on an outer one, that is the folder which the name means for the whole job, and it is used.
An MPI job without the script may have a folder on each node by design, so it insists on the mark only with `SPIKEMUX_SHARED_FOLDER`.

**A script's job** has no later attempt and no requeue, and its tasks meet before they begin. The first leaves a random name in `--out`, and all refuse unless each sees it.
