# Bug 962: a host's last disk takes all its copies

**Found** before 0.8.1 by a model that had not written the code, and tested the fixes of copies and quotas.

**How it shows.** Three hosts have two disks each, and one disk's entry is evicted. Its sibling must hold five shares of a checkpoint in place of three. With only the stated room it fills up, and the run exits with 3. No saved step is lost. 0.8.0 went on; this came with the fixes of bugs 856 and 857.
Hosts with unequal numbers of disks are overloaded in the same way without an eviction. Of eight plain machines with two neighbours evicted, two hold four shares.

**Cause.** `HostChoice` and the shares in `Ring::Ring` count hosts, whatever their disks. Of three hosts, each gets a file of every share.

**Open.** No fix was tried. Fewer files on that disk would put two of a share's three files on one host.

**Test.** `PlacesOfCopies.FitTheStatedRoomOfADiskWhoseSiblingIsEvicted` is the expected failure.
