# Bug 857: four or more disks in two or three machines have no third copy

**Found by.** A model that had not written the code, checking records under faults.

**How it showed.** Three machines had two disks each, listed with a port for each. Two of the six disks were lost, and `resume` began at step 0.

**Cause.** `Ring` counted hosts to decide on a third copy, while the promise counts disks.

**Fix.** It counts disks. With three hosts the third copy goes to the third host, and with two to any third disk. The record's keepers follow the same rule. A recovery adds the copies that a stored run lacks.

**Cost.** Such runs now take the room that the manual states for four disks, which is half as much again.

**Tests.** `StepsWithoutSlices.OutlastAnyTwoOfFourDisksInTwoOrThreeHosts` and `PlacesOfCopies.AreThreeFromFourSitesOnWhateverTheirHosts`.
