# Bug 962: a host's last disk takes all its copies

**Found** before 0.8.1 by a model that had not written the code, and tested the fixes of copies and quotas.

**How it shows.** Three hosts have two disks each, and one disk's entry is evicted. Its sibling must hold five shares of a checkpoint in place of three. With only the stated room it fills up, and the run exits with 3. No saved step is lost. 0.8.0 went on; this came with the fixes of bugs 856 and 857.
Hosts with unequal numbers of disks are overloaded in the same way without an eviction. Of eight plain machines with two neighbours evicted, two hold four shares.

**Cause.** `HostChoice` and the shares in `Ring::Ring` counted hosts, whatever their disks. Of three hosts, each got a file of every share.

**Fix.** Loads are counted for each entry of the list, and [both copies may move](../where-copies-lie.md#racks-first-and-then-room). Three files lie on three hosts only where that costs no room.
Otherwise they lie on three disks, of which no host or rack has all. That is what the manual promises. The three lists above now hold three shares on each disk.

**Cost.** Where two files of a part share a host, losing that host and one more disk can cost a checkpoint.

**What no placing can do.** The disks outside a rack hold one file of every part between them. So beside a host with five disks, a host with one holds all six parts. Without an eviction, slices have two files, which must lie on opposite hosts of an even list.
So a host's disks share the slices of all the opposite host's. The manual states both.

**Tests.** `PlacesOfCopies.FitTheStatedRoomOfADiskWhoseSiblingIsEvicted`, `FitTheStatedRoomOfHostsWithUnequalNumbersOfDisks`, `FitTheStatedRoomWhileAQuarterIsLeftOut` and `AreSafeAndAsEvenAsCountingAllowsInDrawnLists`.
