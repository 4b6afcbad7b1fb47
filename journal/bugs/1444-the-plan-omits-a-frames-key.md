# Bug 1444: the planned budget was too small for one neuron's voltage

**Found by** a model that had not written the code. No release had it.

**How it showed.** A multimeter on one neuron ran for 1,000 s. `plan` gave 288 MB, and the finished folder held 342 MB.

**Cause.** The plan counted 9 bytes for each sample. The first sample of a frame also states its step, recorder, neuron and index, which took 8 to 10 more.

**Fix.** The plan adds 16 bytes for each frame, and a bound for the longer distances between neurons that lie far apart.

**Test.** `test_the_plan_grows_at_least_as_fast_as_the_record_of_few_neurons` in `tests/cli/disks/test_disk_budget.py`.
