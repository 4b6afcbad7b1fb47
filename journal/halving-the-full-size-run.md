# Halving the time of the full-size run

## The first question for real machines

What do saving and a move take from the workers of 0.11.0 at the target's load for each core, and does it pay to read local synapses with long delays after the sending?
One machine cannot tell. The cost lies in tunnels that use the workers' cores, in cores that a host takes away, and in the slowest of many machines. Sixteen machines of eight cores are the fewest that usually include a slow one.

## The second question

Does the new judge move the right neurons on real machines, what does that move cost there, and which part of a save's pause is longer there than on one computer?
The same sixteen machines answer that, with two of them stopped for 3 ms in every 5.

## The third question

Do early delivery and the cheaper saves gain on real machines, and does direct routing then beat the stages?
