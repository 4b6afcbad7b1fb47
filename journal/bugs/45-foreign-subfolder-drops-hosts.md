# Bug 45: another run's subfolder made `resume` go on alone

**Found by.** A model that reviewed the causes of 0.4.0's bugs.

**How it showed.** With another run's folder of host 1 inside host 0's, `resume` dropped the hosts and recomputed.

**Cause.** Any `machine-N.json` of the same list, up to two levels down, was taken for a leaver's.

**Fix.** Only subfolders that may be of this run are looked at, as for bug 40.

**Test.** `tests/cli/folders/test_identity.py`: `test_another_runs_subfolder_does_not_make_a_machine_go_alone`.
