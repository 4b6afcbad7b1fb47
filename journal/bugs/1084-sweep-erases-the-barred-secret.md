# Bug 1084: a sweep of short runs erased the barred secret

**Found** in 0.8.2's tests by a model that had not written the code. It was a rest of [565](565-two-replaced-machines-vouch.md).

**How it showed.** After a new secret, the machine that had stayed ran 860 short runs and then lost its folder. Under the old secret, the run went on from step 1,230, with 8,130 saved.

**Cause.** A machine keeps 4,096 notes, and then drops the older half. Bars are seldom written, so they went first.

**Fix.** Bars are counted apart, so only other bars displace them.

**What remains.** A resting run's other notes can still be displaced, by about 350 later runs at the earliest. That is like a reboot: the machine forgets its last save, and the meetings to which a later bar would apply.

**Test.** `MachineNotes.OfOtherRunsDoNotDisplaceABarredSecret`.
