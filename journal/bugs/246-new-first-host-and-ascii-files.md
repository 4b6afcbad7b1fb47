# Bug 246: an evicted host 0's successor refused its `ascii` file, and removed the finished run

**Gone in 0.7.0,** with the code and tests named here: [a script now runs on one machine](../one-script-many-machines.md).

**Found by.** A model that tried to break the later fixes of scripts.

**How it showed.** With a shared folder, the successor exited with 2 after the run, and the record was nowhere.

**Cause.** It took host 0's file for a user's. And it kept its run only after two kinds of failure.

**Fix.** At `Prepare`, the other hosts note which files are absent or hold only their head, and may begin those later.
A successor that fails in any way keeps and names its run.

**Test.** `tests/python/test_nest_host_faults.py`:
`test_a_new_first_host_takes_over_its_predecessors_file_but_no_other`.
