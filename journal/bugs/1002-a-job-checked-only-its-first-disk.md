# Bug 1002: a job checked only its first disk

**Found** in 0.8.1 by a model that had not written the code.

**How it showed.** Under `mpirun`, with a folder on each node's disk, the second's `model.toml` decayed or its `run.json` was lost. The run exited with 0. After the loss of the first disk, nothing opened it.

**Cause.** The checks of bugs 859 and 963 act only on several disks, which a rank learns from its `SaveWitness`. Only launchers had one.

**Fix.** A job's rank has one too. A lost `run.json` is written again. A damaged model ends the job with status 3, as on the first disk, and `resume` fetches it. A job has no launcher that could rejoin.
Reading the number of disks from the mark was the other way, but a failed read would have skipped the check.

**Cost.** On local disks, each node reads the model's files twice more in a job.

**Test.** `test_a_finished_job_has_its_model_and_manifest_on_every_disk` in `tests/cli/disks/test_damaged_edges.py`.
