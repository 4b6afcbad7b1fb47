# Bug 679: a rack beside a shared folder held all copies of a state

**Found** by a model that had not written the code, testing histories of a cluster.

**How it showed.** Of six machines, three shared a folder. The other three lost their own disks, and the run went back to step 0.

**Cause.** Copies went half way round the disks, where a shared folder is one. The promise is about half of the machines.

**Fix.** `Ring` now measures in the list of machines. A disk's copies go to the disk of the machine that is half of the list after its own first one. A shared folder counts as left while any of its machines is.
Lists without shared folders keep their places.

**Cost.** A shared folder may now hold the copies of several disks, at most one for each of its machines and one for each other shared folder.

**Tests.** `SavedSteps.OutlastARackBesideOneThatSharesAFolder`, and `PlacesOfCopies.OutlastEachRackHoweverTheMachinesShareFolders` for all lists of up to eight.
