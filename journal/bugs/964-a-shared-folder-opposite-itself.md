# Bug 964: a shared folder that lies opposite itself overloads the other disks

**Found** before 0.8.1 by a model that had not written the code, and tested the fixes of copies and quotas.

**How it shows.** Of four machines, the first and third share a folder. The other two disks hold three shares of a checkpoint in place of two. With only the stated room they fill up, and the run stops. 0.8.0 overloaded one of them.

**Cause.** It is a rest of bug 812. `Ring::Ring` fixes each second file at the opposite place. So the two disks copy to each other, and also get the shared folder's copies.

**Open.** No fix was tried. With the sharing machines next to each other in the list, the stated room is enough.

**Test.** `PlacesOfCopies.FitTheStatedRoomBesideASharedFolderThatLiesOppositeItself` is the expected failure.
