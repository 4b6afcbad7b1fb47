# Users' own models, in NESTML

## The problem

Ten of twenty published learning studies have a model of their own, and five of those wrote it in NESTML. Here that meant a fork.

## The design

| Folder | Job |
| --- | --- |
| `nestml` | Text, to a syntax tree, to a graph. `Interpreter` runs the statements on nodes in place of numbers, and joins branches by selections. |
| `equations` | The graph, the forms that it recognizes, and the machine that runs straight-line code on columns of 64 lanes. |

Each node has a level. What depends only on parameters becomes a coefficient of the neuron, so subgroups, drawn parameters, checkpoints and branches work as for a built-in model.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Compile or evaluate? | Evaluate over columns. The built-in kernel of the same equations is the compiled code to compare with: see below. | A compiler on each machine, with its own flags and `exp`, and foreign code in a folder. |
| Extend `numerics/expression`? | No. Both use the same `math-inl.hpp` and Philox. | That is a tree of draws in Python's syntax, whose operations stand in digests. It has no shared terms, state or slots, and NESTML has another grammar. |
| Where is the text stored? | In the document, as `model.text`. `parse_document` puts it there. | A file beside `model.toml`, which every copy, transfer, edit and branch would have had to learn of. The user's own file is kept verbatim, so `open_values` passes over the key. |
| The matrix exponential | A series with doubling, in 40 lines | Eigen's orders its sums by the vector width. |
| The solver's first substep | The whole step, each time | Keeping the last length, as NESTML does: one more variable to store. |
| `onReceive` for each spike | It must be provably additive for each sign, and then runs on the two sums. | Lists of spikes, which have no order that all layouts share. |
| A rule's variables | Sorted, with the parameters as unknowns, into the places of `RuleState`. Numbers are put in afterwards, so `**mu` with 1 costs nothing. | Sorting with numbers. A rate of 0 would drop a trace, and a branch would then have another layout. |
| The target's time constant | The rule's overrules the population's, in `trace_exponents` | Writing it into the population, which a script's edit would undo. |

One call stands for all of a target's spikes past the horizon, so a rule is refused unless a second call would change nothing.

## Against NESTML 9.1.0 with NEST 3.11

One script ran on both. Four neurons of each model got currents and spikes on every port for 200 ms, and all shared recordables were compared in every step. Each rule had 30 synapses for 2 s, with a silent source.

| Models | Result |
| --- | --- |
| 27 of the library's 31 neurons, and 5 of the 6 neuron files of the tutorials | The same spikes. The potential differs by at most 1e-13 of its size in linear models, 1e-5 in other integrate-and-fire models, and 3e-4 in those with channels. Noise was switched off. |
| `iaf_chxk_2008` | It magnifies the solvers' errors. With tolerances of 1e-11 on both sides it has the same spikes. |
| `hh_cond_exp_destexhe` | Refused for its declarations in uS. |
| `hh_moto_5ht` | Refused. NESTML takes its `0.01 s**-1` to be per ms. |
| `hill_tononi` | **It runs, and differs.** NESTML's code for `a / 1 nS * Ih_m * (...)` lacks `Ih_m`, and so do its other gates. We follow the text. |
| `inhomogeneous_poisson` | Refused for its vectors |
| 6 of 10 synapses: static, pair, triplet and three nearest-neighbour rules | The same spikes, and weights within 1e-12 |
| `neuromodulated_stdp`, `stdsp`, `tsodyks`, `noisy` | Refused |

Models inside the tutorials' notebooks were not compared. The neurons of `mbc_replication` and `SpikingTemporalMemory` are accepted, but no study was run: each also needs a synapse that is refused.

Smaller differences:

- NESTML records an inline with the *next* step's current.
- It keeps an alpha kernel as a value and its derivative, and we keep the two terms. So currents that are under way differ if their time constant is set anew.
- NESTML keeps `C nF = 0.2 nF` as 200, and converts it again in some equations. Our first version converted by the book, and so differed silently. Such declarations are now refused.
- We follow the text where NESTML 9.1.0 does not. It converts a literal twice, so `I = 0.2 nA` is 200,000 pA there. It compares Hz with 1/ms without converting. It cuts off `1 / (2)` and `n**2 / m` as integers. It reads `not a > b` as `(not a) > b`. And it ignores a connection's value for a parameter of the target's trace.
- The forms of NESTML 8 and earlier follow their documents and the studies' files. No older NESTML was run.

## The cost

User CPU seconds of a run on one worker, less those of a run of 3 ms; three turns on an EPYC with AVX-512 and a load of 150. Each pair fired equally many spikes, and the first has one record.

| Model | Built in | In NESTML | Ratio of medians |
| --- | --- | --- | ---: |
| `cortex_62k` for 1 s, with `tests/data/nestml/alpha.nestml` | 14.0, 12.9, 13.2 | 16.0, 16.5, 16.8 | 1.25 |
| An eighth of `cortex_62k_stdp` for 0.8 s, with `stdp_synapse` at a rate of 1e-9, and `pair.nestml` | 4.4, 4.3, 4.1 | 5.6, 5.3, 5.6 | 1.3 |

So a neuron's step costs about 5 ns more than compiled code. `spikemux models` took 0.03 s for `hill_tononi`. NEST's speed with NESTML's code was not measured.

## What comes next

- **Short-term plasticity** (`tsodyks`, and the working-memory study) needs a defined `TraceRule`. `SourceTrace` has two doubles, a float and the last step. `work_out_handlers` refuses `t` and an emitted product; `t` less a variable that is set to `t` is the gap.
- **A modulator.** `DeclaredModulator` wants w' = own · (level − baseline), with two decays and a range. The library's rule writes the integral out in `update`, so it must be recognized by `as_exponential_sum` in `timestep()`. It has no bounds.
- **Vectors and loops** of a constant size could be written out in `Interpreter`.
- **NEST's other neurons by name.** `models/nestml` has three as files, which match NEST's. To give them names, embed the texts and look them up in `read_neuron_model`. `aeif_psc` resets within a step, which NESTML cannot say; `gif_psc` and `glif_cond` have lists.
- **Speed.** A neuron's results are copied back after each step, and a solver runs once for each branch that has a busy lane. Nothing was tuned.
