# Learning areas on real machines

## The questions

A rehearsal plays one rank, and nodes on one machine share its cores, disk and loopback. So these need real machines:

1. Does a rehearsed rank's time hold when every interval waits for the slowest machine, and copies of the weights cross a real network? Eight machines of eight cores, with the target's load on each, can tell.
2. Does the target's size, 80 learning areas on 64 such machines, start, save, recover and pass `verify`, and at what cost for an event? It needs about 1 TB of memory.
3. How do a start and a recovery grow up to 1,000 launchers? 400 of them overloaded 32 cores. The 512 cores of the second question can hold them.
4. Does a learning run ride through an hour of faults that include lost power and destroyed disks? One machine cannot drop unsynced writes. Five small machines suffice.
