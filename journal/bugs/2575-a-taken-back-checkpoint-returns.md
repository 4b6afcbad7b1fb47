# Bug 2575: a checkpoint that was taken back returned, and gave wrong spikes

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** A script connected neurons within a `min_delay`, and its job ended there. The second job lacked two of four machines, and the third had them again. It exited with 0 and counted 11,903 spikes in place of 11,905. Copying each job's `--out` over the last one's did the same.

**Cause.** The second job removed the first one's last checkpoint only on the disks that it had. The third found it, and its digest of changes fitted. But its held spikes had passed their synapses too early.

**Fix.** [A checkpoint counts only if today's log leads to it](../scripts-after-any-fault.md#which-checkpoints-count), and any other is passed over. A folder that 0.10.0 has already spoilt in this way does not show it, except in a comparison with `reference --changes`.

**Test.** `tests/python/test_nest_taken_back.py`: `an_end_that_an_old_copy_brings_back_is_passed_over` and `machines_that_have_missed_a_job_come_back`.
