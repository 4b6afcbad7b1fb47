# Dopamine by the event

## The problem

NEST's `volume_transmitter` visits every `stdp_dopamine_synapse` in every slice: 1,000 visits a second, against 6 deliveries. The weight changes all the time, by c·(n − b), and must stay within its bounds meanwhile.

## The design

Between two of a synapse's events, c only decays. So the change is c times an integral that all synapses share. `Modulation` tabulates it by step, and an event takes two look-ups and no exponential.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| The bounds | The table is cut into *segments* wherever n − b changes sign. A weight is clipped at each cut, which equals clipping in every step. With b = 0 there is no such cut. | One clip at the next event is wrong if the weight has touched a bound and come back. A range query for the extremes would be constant in time, but not with both bounds. |
| Cancellation in the difference of two integrals | A segment also ends when c has fallen to 1/64. | |
| A silent source needs an old part of the table. | All synapses are *caught up* every 65,536 steps, so the table has at most 1.5 MB. | Keeping the transmitter's spikes for the oldest source. Among millions, some are always silent, so every checkpoint would hold the whole hour. |
| A new `b` or `tau_n` | The table is state, and is stored with the transmitter. So a change acts from its step on. | Working the table out from spikes would apply it to the past. |
| How does every process learn of the transmitter's spikes? | The transmitter is a parrot. A collective between update and delivery sums its spikes. | The exchange, in which deliveries begin before all frames have come. As a parrot, it is also in the log and the record, so replay and `verify` need nothing more. |
| Reading a weight | A catch-up into a copy, so that a sampler changes no bit. | |
| A script sets a weight, or a parameter. | All synapses of [that type](bugs/2160-another-types-change-shifted-dopamine-weights.md) are caught up to the spikes that have passed. A changed one then stores [what leads to its wanted state](bugs/2161-a-set-dopamine-weight-shifts-its-types-others.md) in the script's present. | Taking the weights to the present loses what the held spikes add to them. Taking c there too loses their pairings. |

A model with a modulator pays one collective for each interval, and does without the overlap of late rows with the update.

## NEST's results

`tests/data/pynest/dopamine.py` prints NEST 3.11's weights to four decimals, and its spikes, with weights and parameters set in between.

NEST has two results for one network. It visits the synapses at the end of a slice, and delivers that slice's spikes afterwards. A synapse then integrates backwards, and sees the target's spikes of the rest of that slice a second time.
With a source at 137 Hz and targets up to 100 Hz, `deliver_interval` 1 and 2500 gave weights that differed by several percent. With the long one, NEST clips only at spikes, which moved weights by 2e-4 where b was above 0.
A model file computes the equations: NEST's result with a long interval, and with the bounds of a short one. Where sources fire at the ends of slices, all three agree.

In NEST's source, `trigger_update_weight` pairs the target's spikes up to the slice's end T. Then `send` sets `t_last_update_` back to the source's spike s, so the next visit pairs those that arrived in (s, T] again.
For a Poisson source of rate r and slices of length D, that is a share of r·D/2 of all arrivals. The manual's table bears this out. It has 20 sources, 5 `iaf_psc_exp` with `I_e` from 380 to 440 pA, dopamine at 20 Hz and `A_plus` 1e-5, with `A_minus` 0 for the potentiation alone.
With one visit at the end of the 10 s, NEST's mean weights were ours to seven decimals in all eight cases.

## NEST's visits by the event

Near a balance, those pairings decide the sign of learning ([2586](bugs/2586-dopamine-learned-the-other-way.md)). So a script's type has `visits`, and gets them too.

| Option | Result |
| --- | --- |
| Visit all synapses in each slice | Exact, but 1,000 visits a second against 6 deliveries. Not built. |
| Keep the source's earlier trace as a second one, and pair with both until the slice ends | The stored weight is right, but NEST delivers one that is less by what the doubled pairings add until they arrive. Not built. |
| **Add them at the source's spike** | Chosen. A delay is at least a slice, so the target's spikes of the rest of the slice have been fired. c gets each pairing taken back to the spike, and the weight loses what that adds too early. This is NEST's own state after `send`. |

Only a synapse whose target has a spike on its way takes the scalar path. For that, a model with visits adds spikes to the history right after the update.
The concentration is extrapolated from before the spike, since later rewards may not be known yet. That leaves [2800](bugs/2800-a-reward-within-a-sources-slice.md).

With 1.5 million synapses on one core of a busy machine, a second took 1.12, 1.14 and 1.13 s, against 0.82, 0.99 and 1.04 s in 0.10.0. With 100 synapses, 2,000 calls took 1.6 s in both.
The script of 2586 gives a mean change of +6.64e-5, as NEST does.

Finding those synapses took a look at every target, and each pairing took nine exponentials. Now they come from the look-up's list of overtaken synapses, and all but one of the exponentials from a table of the slice.
That took the pairings from about 13% of the run to 3%, with the same bits. The table has the processor's milliseconds for a whole script of 1.5 million synapses and 2 s at 23 Hz, with three new seeds. The three ran side by side on one core, so that they met the same load.

| 0.10.0, without the pairings | 0.11.0 | Now |
| ---: | ---: | ---: |
| 2,791 | 3,510 | 3,029 |
| 2,860 | 3,336 | 3,002 |
| 2,407 | 2,978 | 2,581 |

About half of the remaining 5 to 9% is the reading of the vitals, which 0.10.0 did not do in this run.

A script is refused where NEST's visits show in another way: see bugs [1703](bugs/1703-a-new-tau-plus-of-dopamine-acted-on-the-past.md) and [1704](bugs/1704-dopamine-weights-beyond-their-bounds.md).

## What NEST's own weights would take

[A stand-alone probe](../bench/lost_designs/nests-dopamine-by-the-event.patch) models one synapse. At a source's spike, it goes to the end of that slice and back again, as NEST does, and it pays for no other visit.
Each row has 120 random scripts, or 60 if it names the delays. A cell has those that differ from NEST 3.11 by over 1e-7, and the largest difference.

| Target | `deliver_interval` | Median change | spikemux | Knowing the whole slice | And forgetting spikes |
| --- | ---: | ---: | ---: | ---: | ---: |
| 5 to 30 Hz | 1 | 0.7 | 86 (0.0001) | 0 | 0 |
| | 7 | 0.7 | 34 (0.00004) | 0 | 0 |
| | 100 | 0.7 | 4 (0.00002) | 0 | 0 |
| The same, with near bounds | 1 | 0.1 | 30 (0.0007) | 0 | 0 |
| | 7 | 0.1 | 3 (0.0002) | 0 | 0 |
| | 100 | 0.1 | 1 (0.00002) | 0 | 0 |
| 60 to 170 Hz | 1 | 3 to 4.5 | 90 (0.0004) | 0 | 0 |
| With equal delays | 7 | 4.4 | 22 (1) | 5 (1) | 0 |
| | 100 | 4.4 | 3 (0.07) | 1 (0.07) | 0 |
| With mixed delays | 7 | 2.9 | 21 (1) | 3 (1) | 4 (0.4) |
| | 100 | 2.9 | 4 (0.5) | 2 (0.5) | 2 (1) |

So the whole slice mends [2800](bugs/2800-a-reward-within-a-sources-slice.md), and no rule of one synapse was found for [2801](bugs/2801-a-pairing-that-nest-forgets.md). None of these ways to know the slice was built:

| Way | What stands against it |
| --- | --- |
| End exchanges and catch-ups only with slices | A run may still end within one, and a weight sampler may cut it. A resume would then differ from a run that never stopped. |
| Read the coming rewards from the transmitter's pending input | A replay has no such input, so a checkpoint must hold them. Exchanges must be aligned all the same, and it shows none of the target's spikes. |
| Count rewards when their sources fire | Each process, replay and reader would need the transmitter's connections, also after a rewiring. It shows none of the target's spikes either. |
| Correct the weight at the synapse's next event | That needs one more value in each synapse, and comes too late for the delivered weight. |
| Hold the spikes of an unfinished slice, also in a checkpoint | This is the whole cure for 2800. It changes the format, the brief checkpoints, the replay and the reference. |

## What is left

- With b near the mean of n, there may be a segment every few ms, and an event walks through all since the last. A bound on the total change would let weights far from their bounds skip them.
- A script cannot read or set c and n after `Simulate`, a branch cannot scale these weights, and `from_nest` refuses them.
- The replay takes one synapse at a time.
