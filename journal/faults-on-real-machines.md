# Faults on real machines

## The question

What do a destroyed machine, a killed rank and saving cost at the target's load for each core, and which part of a recovery takes that time?
One machine cannot hold that load: eight machines of eight cores have 50 GB of learned weights, and their disks, links and cores must not be each other's.
