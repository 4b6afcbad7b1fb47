# Bug 964: a shared folder that lies opposite itself overloads the other disks

**Found** before 0.8.1 by a model that had not written the code, and tested the fixes of copies and quotas.

**How it shows.** Of four machines, the first and third share a folder. The other two disks hold three shares of a checkpoint in place of two. With only the stated room they fill up, and the run stops. 0.8.0 overloaded one of them.

**Cause.** It is a rest of bug 812. `Ring::Ring` fixed each second file at the opposite place. So the two disks copied to each other, and also got the shared folder's copies.

**Fix.** The opposite place is only the first choice. A copy [moves from a full disk](../where-copies-lie.md#racks-first-and-then-room) to any that is as safe, here the shared folder. The disks now hold 4, 2 and 2 shares.

**Test.** `PlacesOfCopies.FitTheStatedRoomBesideASharedFolderThatLiesOppositeItself`.
