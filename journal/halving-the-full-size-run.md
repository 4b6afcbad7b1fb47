# Halving the time of the full-size run

## The first question for real machines

What do saving and a move take from the workers of 0.11.0 at the target's load for each core, and does it pay to read local synapses with long delays after the sending?
One machine cannot tell. The cost lies in tunnels that use the workers' cores, in cores that a host takes away, and in the slowest of many machines. Sixteen machines of eight cores are the fewest that usually include a slow one.

## The second question

Does the new judge move the right neurons on real machines, what does that move cost there, and which part of a save's pause is longer there than on one computer?
The same sixteen machines answer that, with two of them stopped for 3 ms in every 5.

## The third question

Do early delivery and the cheaper saves gain on real machines, and does direct routing then beat the stages?

## The last questions

1. Does the full-size run make twice the steps of 0.10.0 in ten minutes, on the same 64 machines, and where does its time go now?
2. What does a machine cost that is lost with its disk after eight minutes?
3. How near to the ideal pace does a run come with two of 16 machines at 40%, and what does saving take?

The network of the first needs 650 GB of memory. The others need real links and disks at the target's load, so groups of 16 of the same machines answer them.
