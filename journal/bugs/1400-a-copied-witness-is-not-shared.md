# Bug 1400: a witness that each machine had copied passed for a shared one

**Found** before the witness's release, by a model that had not written it.

**How it showed.** The user copied the witness's folder to each machine, and gave its new place as `--witness`. Two halves then each swapped their own copy, and one went back in silence. A run that began on one machine also kept a private witness when it grew.

**Cause.** The machines proved that they share the folder only when its record was made.

**Fix.** They prove it whenever the address is new to the run's files, or a machine is new to the record.

**Test.** `Witnessed.ARecordInANewPlaceOrForNewMachinesMustBeSharedToo` in `tests/checkpoint/witness_test.cpp`.
