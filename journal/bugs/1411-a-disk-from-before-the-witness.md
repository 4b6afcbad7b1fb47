# Bug 1411: a disk from before the run had a witness passed it by

**Found** before the witness's release, by a model that had not written it.

**How it showed.** A run began on one machine, grew to three, and took a witness. The first machine got its early image back, and a plain `resume` went on from the old step.

**Cause.** That image names no witness, and only a run with several disks looked into the default folders.

**Fix.** Every run looks there for a record with its id. If the witness lies elsewhere, such as beside a secret that the command does not name, nothing leads to it. That is the limit of a whole run that is put back to a time without a witness.

**Test.** `Witnessed.ADiskFromBeforeTheRunHadOneFindsItToo` in `tests/checkpoint/witness_test.cpp`.
