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

## Modulators and short-term plasticity

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Which port is the modulator's? | The one whose block only adds to a variable that moves the weight. A script's `vt_ports` must agree. | An option in the model file. The text already says it. |
| The integral in `update` | The block is run with an unknown `timestep()`. With numbers for the parameters, the result must be the two exponential terms of c·(a·n − b). | Evaluating it at each event, as NESTML does. `Modulation` visits no synapse for a modulator's spike, and needs the form for that. Comparing at sample points would be a guess. |
| A factor such as a learning rate | `DeclaredModulator::gain` | Folding it into the level, which is stored. A schedule could then not change it. |
| A weight without bounds | It stops the run when a spike finds it across 0. | Delivering it with the other sign, as NESTML does. The sums could, but normalization, branches and histograms go by one sign for each type. |
| Short-term plasticity | A program on the source's trace, which returns the release. A variable that is set to `t` is the trace's last step. | Recognizing Tsodyks' equations. The library's rule and the working-memory study's differ from both built-in ones. |
| A target's trace that is read after its change | Without the spike, as in NESTML's code and in Pfister and Gerstner's paper | Refusing it, as 0.9.0 did, or following the text, which no user of NESTML has ever got. |

## NEST's neurons by name

CMake puts `models/nestml` into the program, and the document gets the text as if it had named a file. So a later release may edit a text without touching a stored run.

- **Lists** are numbered parameters, of which there are four. Vectors and loops in the interpreter would have been more code, and NEST's lists have no fixed length either.
- **`aeif_psc`** is reset within the step, which NESTML cannot say. All rates are multiplied by a `pace` that is 0 past the peak. A second `integrate_odes()` makes up for the stopped time.
- **`gif_psc_exp`** lets a spike act in the step at whose end it arrives. So its potential moves in `onCondition(true)`.
- **A text's own state,** such as `waiting`, stands in `GetDefaults`, where NEST has none. A script that perturbs every default is refused for a `waiting` of 0.5. A `t_ref` off the grid is rounded as in NEST.
- **Left out:** `aeif_psc_delta`, whose input NEST adds after its solver's first substep, and recording `I` of `glif_cond`, for which NEST gives the next step's current.

`tests/data/nestml/library.py` has 15 cases, all with NEST's spikes. Forty neurons with given trains for 1 s had all 871, 931 and 6,994 spikes of NEST for `aeif_psc_alpha`, `aeif_psc_exp` and `iaf_cond_beta`, and all but one of 2,687 for `hh_psc_alpha`.

Nanoseconds for a neuron's step, in single runs of 4,000 neurons with Poisson input on one thread, at a load of 70:

| | `hh_psc_alpha` | `aeif_psc_alpha` | `aeif_psc_exp` | `iaf_cond_beta` | `glif_cond` | `gif_cond_exp` | `gif_psc_exp` | `mat2_psc_exp` | `amat2_psc_exp` |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| spikemux | 1,107 | 659 | 410 | 275 | 523 | 56 | 18 | 6 | 23 |
| NEST | 2,959 | 5,861 | 2,677 | 725 | 1,259 | 520 | 189 | 90 | 105 |

The built-in `aeif_cond_alpha` took 48. NEST solves `hh_psc_alpha`, `iaf_cond_beta` and `glif_cond` to 1e-3, and we to 1e-6.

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
| 8 of 10 synapses: static, pair, triplet, three nearest-neighbour rules, `neuromodulated_stdp` and `tsodyks` | The same spikes, and weights within 4e-11. The state of `tsodyks` is within 3e-8. |
| The tutorials' pair, dopamine and two triplet rules | The same |
| `stdsp`, `noisy`, and the tutorials' windowed, symmetric and third-factor rules | Refused |

**NESTML's modulated rules are right only if the minimal delay is one step.** Its code advances a synapse up to the source's spike twice. With a minimal delay of 1 ms, its weights moved by up to 0.1 of 1.0 when an unrelated connection of 0.1 ms was added.
Ours do not depend on that, and equal NESTML's with that connection. Its code also takes several spikes of the modulator in one step for one; that was read, and not run.

The neurons inside the tutorials' notebooks are accepted, but were not compared.

## Published studies

Three ran with their scripts and NESTML files unchanged, to their last plot. The first two share a neuron, and their installer script needs the user's own paths, so a script with the same `generate_nest_target` call made the module.
NESTML 9.1.0 no longer reads the forms of these files. For NEST, the neuron's two ports were joined by hand, and the synapse lost its delay.
Wall seconds are single runs at a load of 60 to 140. NEST had the script's own 6 to 10 threads.

| Study | Script | Spikes here, and in NEST | Seconds here, and in NEST | Threads here |
| --- | --- | --- | --- | ---: |
| bstrohmer/visual_cortex at c9a6485, a preprint | `plot_vc_output.py` | 162,994; 158,244 | 118; 87 | 1 |
| Allodi-Lab/cpg_modeling_als at a908893 | `create_cpg.py 2835993 P0_D1` | 1,631,663; 1,640,229. Its rhythm has 2.48 and 2.40 Hz. | 542; 526 | 4 |
| gmtiddia/working_memory_spiking_network at 5fbbeee | `run_model.py` | 21,902; 21,766 | 126; 239 | 4 |

**The first two are no faster than in NEST.** The first makes 20,000 calls of `Simulate` for 100 neurons. The second spends its time in the solver, probably on the upswings of its neurons, which fire at 48 Hz; the text fixes those.
The third has a u and an x for each of 12.8M synapses. It simulates for 11 s, where NEST took about 20; the rest is the script's own drawing, and building. It took 307 s while toml++ parsed those values.

What stops the others: `mbc_replication` needs Clopath's rule and a neuron in C++. `SpikingTemporalMemory`'s rule reads `t` and passes on another value than it learns. `edsnn` has a continuous third factor. `neuroseq` goes through PyNN, and was not tried.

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

So a neuron's step costs about 5 ns more than compiled code. `spikemux models` took 0.03 s for `hill_tononi`.

Real-time factors of `bench/rules/own_models.py`: a fifth of the neurons with all their synapses, for 200 ms on one thread. These are medians and ranges of three turns, in wall time at a load of 60.

| | Built in | In NESTML | NEST with NESTML's code | NEST over NESTML here |
| --- | ---: | ---: | ---: | ---: |
| `cortex_62k` | 1.87 (1.82–1.89) | 2.44 (2.43–2.60) | 134 (123–200) | 55 |
| `cortex_62k_stdp`, with the neuron and the rule | 8.46 (8.06–15.6) | 12.1 (11.9–13.5) | 513 (446–699) | 42 |

Three later runs of `8f95e142` on a quiet EPYC gave 1.18, 1.34 and 1.27 times the built-in neuron's time, where 1.25 is wanted. With the rule too, they gave 1.81, 1.54 and 1.56, where 2 is wanted.

NEST drew another network, which fired at 4.9 and 5.8 Hz where ours did at 6.4 and 7.8. One thread of NEST holds at most 2²⁷ synapses of a type, so the whole network was not run. NESTML compiled for 37 s.

## What comes next

- **Speed of the solver.** It also integrates the linear synaptic variables, whose jumps force substeps. Giving it their exact values would bring `iaf_cond_beta` nearer to the built-in models. A neuron's results are still copied back after each step.
- **A release is worked out for one spike at a time.** `TraceBatch` could use columns, if it broke them where a trace comes twice.
- **Continuous third factors,** as in `stdsp` and `edsnn`, need a variable of the target at each of its spikes, beside the slow trace. `stdsp` also reads `t`, and passes on a weight that is not what it learns.
- **Vectors and loops** of a constant size could be written out in `Interpreter`.
