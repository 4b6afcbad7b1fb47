# One interface for learning rules

## The problem

Up to 0.8.2, a rule was two hooks in a fixed kernel, `raised` and `lowered`. They assumed one weight and one trace on each side, and pairing was written three times.
Of NEST's rules that keep a network stable, none fitted: Vogels' rule potentiates at the source's spike too, the triplet rule has two more traces, the nearest-neighbour rules
count other spikes, and one of them has a trace in each synapse.

## The design

`synapses/learning_rule.hpp` has the words. A rule is one struct of plain scalar C++, with its parameters, a `RuleState` and two handlers. The handlers get traces that have
already decayed, so a rule has no exponential, no search and no vector code. Vogels' rule takes 40 lines.

| State | What a rule can declare | Where it lies |
| --- | --- | --- |
| Synapse | The weight, and one more double | In the record and in the stored list, behind the weight |
| Source | One or two traces, which count all spikes or the nearest | `SourceTrace`, which had room for both |
| Target | The trace with `tau_minus`, for all spikes or the nearest; the one with `tau_minus_triplet` | `SpikeHistory`, and `SlowTraces` beside it |

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who finds the target's spikes? | `StdpKernel`'s look-up, unchanged. Only its last pass differs. | A scalar loop for each synapse. [Such kernels](stdp-kernel.md) took 31 to 40 ns, so 1.5 times would be out of reach. |
| How are handlers called? | On columns of 128 synapses, in `RuleColumns`. The compiler makes vectors of the loop. | Templates on Highway's vectors, inlined into the kernel. Each rule would compile the kernel and the replay again, and equations that are evaluated at run time could not use it. |
| How do two source traces reach the kernel? | `Arrival` holds a pointer to a copy, in place of its one number. | 24 bytes for every `Arrival`, which today's rules would pay for in the pool. Two floats, which would fix a lower precision into all records. |
| The triplet rule reads the target's slow trace at past spikes. | One double for each kept spike, and the newest nine in one array for each round. | Working it out from the steps: the history has gaps, and a branch may change the time constant. |
| Spikes past the horizon | One call with traces of 0 stands for all. | No call. A weight beyond `Wmax` must come back, and two rules ask whether the target has fired at all. A call for each: histories forget them, differently on each layout. But they always keep the last one before any step that can be asked about. |
| `stdp_nn_pre_centered_synapse`'s trace | A double in each synapse | Deriving it from the source's recent spikes, which nobody keeps. Dopamine needs the double anyway. |

`stdp_synapse` and `stdp_pl_synapse_hom` keep their `WeightRule`. Their power shares an exponential with the trace, so handlers would change their bits.

A model's digest has a new rule's name, and those parameters that are not at their defaults. The six older models keep their numbers, from a fixed table of names.
`tau_minus_triplet` enters a digest only where it is not 110 ms.

## Checks

- `tests/data/pynest/learning_rules.py` prints what NEST 3.11 prints, for two sets of parameters of each rule.
- Twenty random networks had all five rules at once, for 3 s, with weights and time constants set in between. They gave NEST's 216,595 spikes, and no weight differed by more than 6e-10.
- With the default `alpha` and `tau`, Vogels' rule took 20 neurons from 99 Hz to 3.06 Hz, where theory has 3.
- Five older learning and plastic models gave 0.8.2's digests of the model, the record and the weights, also when 0.8.2 had begun the run.

## The cost

`cortex_62k_stdp` with an eighth of its neurons and all excitatory synapses learning, for 800 ms on two workers of an EPYC with AVX-512. Learning rates of 1e-9 gave all rules the same spikes.
The figures are core-ns for a delivery, a fifth of which are static: the median and range of three turns. The machine had a load of 40, so trust only the large differences.

| Rule | Delivery | Ratio | Replay |
| --- | ---: | ---: | ---: |
| `stdp_pl_synapse_hom`, 0.8.2 | 5.3 (5.1–6.6) | | 5.2 (5.1–5.5) |
| `stdp_pl_synapse_hom` | 5.0 (5.0–7.1) | 1 | 5.6 (5.6–5.9) |
| `vogels_sprekeler_synapse` | 8.4 (8.4–9.2) | 1.7 | 17 (16–18) |
| `stdp_triplet_synapse` | 8.7 (7.4–11.0) | 1.7 | 19 (18–22) |
| `stdp_nn_symm_synapse` | 8.8 (8.4–10.4) | 1.8 | 18 (18–21) |
| `stdp_nn_restr_synapse` | 15 (13–17) | 2.9 | 29 (26–30) |
| `stdp_nn_pre_centered_synapse` | 17 (13–17) | 3.4 | 23 (20–26) |

A second series, at a load of 25 to 75, had medians of 4.2, 4.5, 7.7, 8.0, 8.7, 11 and 12 ns for a delivery. So the two rules that matter took 1.7 and 1.8 times again. Whether the
older rule has lost a few percent cannot be told at such a load. No rehearsed rank was measured.

### On vectors

That missed the target of 1.5 times. A profile had the scalar loops around the handlers at 4,600 of about 12,000 samples of the delivery, and the handlers at 500. Two changes followed, and no bit changed:

- `RuleChanges` gathers and scatters on vectors, and takes AVX-512's row vectors. A rule that does not read `has_paired` says so. The triplet rule's own passes fell from 5,900 samples to about 3,800, and its reading became STDP's.
- The replay takes declared rules through STDP's lanes. The handlers get all lanes, and a mask keeps the results of those that are due. `has_paired` follows from the two gaps, so no lane keeps it. The lanes of structs are gone.

`bench/rules/rules.py` took these core-ns for a delivery, on two workers of a Xeon with AVX-512: the median and range of three turns. **The machine had a load of 80 to 160 on 32 cores**, and the times are by the clock, so only the ratios mean
anything, and only roughly. The replay is CPU time, from one run of `bench_rank_weights` on `hpc_4m` with 1,024 processes and 12 spikes of each neuron. NEST's are CPU time on one thread with 2 million synapses, from one run of `in_nest.py`.

| Rule | One machine | A rank of 256 × 48 | Replay | NEST 3.11 |
| --- | ---: | ---: | ---: | ---: |
| `stdp_pl_synapse_hom` | 11.7 (6.3–17.3) | 21.3 (20.4–27.6) | 15 | 78 |
| `vogels_sprekeler_synapse` | 12.2 (10.9–19.4) | 25.1 (21.2–26.8) | 20 | 69 |
| `stdp_triplet_synapse` | 13.5 (12.6–16.0) | 23.7 (20.2–28.4) | 30 | 78 |
| `stdp_dopamine_synapse`, b = 0 | 21.0 (17.8–31.5) | 19.8 (16.7–40.5) | 34 | 6,200 |
| A round of normalization, in ms of model time | 58 (46–78) | 74 (49–81) | | 20,000 from the script |

So the two rules take about 1.2 times STDP's time, and dopamine up to 1.8 times. `replay_time()` now says 1.25 deliveries for these models.

`e3aa33a9` repeated it three times on a quiet EPYC with AVX2, with 32 workers for the machine and 24 for the rank:

| Rule | One machine | Ratio | A rank of 256 × 48 | Ratio | Wanted |
| --- | ---: | ---: | ---: | ---: | ---: |
| `stdp_pl_synapse_hom` | 10.9 (10.7–11.0) | 1 | 16.5 (15.1–18.1) | 1 | |
| `vogels_sprekeler_synapse` | 13.4 (13.2–13.4) | 1.23 | 19.0 (15.9–19.3) | 1.15 | 1.5 |
| `stdp_triplet_synapse` | 13.9 (13.3–14.0) | 1.28 | 20.0 (18.4–21.7) | 1.21 | 1.5 |
| `stdp_dopamine_synapse` | 21.4 (21.3–22.3) | 1.96, and 2.08 in the worst turn | 23.9 (21.7–24.4) | 1.45 | 2 |
| A round of normalization, in ms of model time | 96 (93–98) | | 124 (115–128) | | 200 |

Left: exponents other than 0 and 1 call the scalar `pow`, and records with an own value have no row vectors.

## `weight_recorder`

An event is two samples of its target, the sender and the weight. An index among the target's synapses, as a `weight_sampler` has, would take half the bytes. But each slot would need its index in memory, a script would need the wiring,
and two spikes in one step would collide. While a recorder is open, each interval delivers all its late rows, since its samples are due at its end.

In a script, held spikes pass in the next `Simulate`, as in NEST. A checkpoint may come between that and the next events, so they are sent before it, and the script drops any that a recovery sends again.
Static synapses are refused, since most never pass the `Transmitter`. A script gets no `ports` or `receptors`, and no files.

## What comes next

[Dopamine](dopamine.md) and [normalization](normalization.md) have pages of their own.

**Users' equations.** Add one alternative to `SynapseModel` whose `state()` comes from the equations, and evaluate them in `RuleColumns`' two calls; the reference passes columns of one.
`learned_doubles()` is 1 or 2 today. The lists and exports go by its value, but `own_after` and `take_rows` would need a loop and more sizes. More than two source traces need a larger `SourceTrace` for such types alone.
