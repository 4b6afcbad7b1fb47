# Bug 611: two scripts' jobs on a node took one port

**Found by.** A model that had not written the code, testing batch jobs of 0.7.1.

**How it showed.** Job 201 could not listen beside job 1.

**Cause.** The port was the job's number modulo 200, so that the tasks needed no way to agree.

**Fix.** Each task claims a free range on its own node by binding its first port, and tells the first task, which it finds among 16 ports that follow from the step's number. The messages are signed with the secret and that number. The script now begins only once its tasks have met.

Ports by a job's first core would need no meeting, but collide whenever jobs share cores, as under preemption. A meeting in a file would need a shared folder, which a script does not need otherwise.

**Test.** `tests/python/test_nest_slurm.py`: `two_jobs_on_the_same_nodes_get_ports_of_their_own`.
