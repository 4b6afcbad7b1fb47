# Bug 293: an old disk refused a correct `--shares`

**Found** by a model that tested the running cluster of 0.5.0.

**How it showed.** After `--processes` had changed, a host with an older folder exited with 2 at `resume --shares`, and the others timed out.

**Cause.** It checked the shares against its own folder's number of processes, although it only needed its timeouts from there.

**Fix.** They are checked against the agreed options alone.

**Test.** `tests/cli/witness/test_old_disks.py`: `an_old_disk_takes_shares_for_the_present_number_of_processes`.
