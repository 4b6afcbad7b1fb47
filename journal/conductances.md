# Integrating `iaf_cond_exp`

## The problem

With conductances the potential has no exact solution. NEST uses Runge-Kutta-Fehlberg with an adaptive step and a
tolerance of 0.001 mV. Lanes of a vector cannot each choose their own number of steps cheaply, and the solver's step
size would be one more variable to save. So the method must be of fixed cost, and must not blow up when a user gives
large weights.

## Options

The largest error in mV over 60 ms of the neurons in `tests/data/potentials`, at a step of 0.1 ms. The yardstick is
classical Runge-Kutta with 200 substeps. The two losers were scalar prototypes in Python, and were not timed.

| Neuron | NEST 3.10 | One Runge-Kutta step | One exact stage, mean conductances | Two exact stages (chosen) |
| --- | ---: | ---: | ---: | ---: |
| `usual` | 3e-6 | 2e-5 | 3e-4 | 1e-8 |
| `busy` | 2e-5 | 3e-4 | 8e-3 | 2e-7 |
| `slow` | 5e-8 | 2e-7 | 6e-4 | 7e-9 |
| `current` | 5e-6 | 1e-5 | 2e-4 | 9e-9 |
| `strong`: weights of 1,000 nS | 3e-4 | 7e-2 | 0.45 | 2e-3 |
| `brief`: `tau_syn_ex` of 0.02 ms | 2e-6 | 0.58 | 1e-2 | 2e-3 |

The two stages are the fourth-order commutator-free Magnus method, with the conductances' moments integrated exactly.
So for ordinary parameters, nearly all of the distance from NEST is NEST's own error. Runge-Kutta is also unstable once
the conductance exceeds 2.8 `C_m` / h, which is 7,000 nS by default.

## Details that mattered

- The method's second weight turns negative where `tau_syn` is below about a quarter of a step, and a large conductance
  would then push the potential away from its equilibrium. The weight stops at 0, which costs the order (`brief`) and keeps
  the potential between the reversal potentials.
- Each stage needs (1 - e^-x) / x. Below x = 1/8, which is 625 nS by default, eight terms of its series serve. The choice
  goes by the lane, since a choice by the vector would make a neuron's bits depend on its neighbours, and so on the layout.
- NEST's equation uses min(V, `V_th`), and large conductances need more stages. [Bug 60](bugs/60-conductances-near-the-threshold.md) has what
  that changed; the errors on this page are from before it.

## Steps above 0.1 ms

At 1 ms the two stages were up to 0.8 mV off, and neurons fired 1 to 2% more than NEST's. The default `tau_syn_ex` is then a fifth of the step, so
the second weight stops at 0. And a neuron now often rises above the threshold and falls back within a step, where min(V, `V_th`) matters.

| Option | Verdict |
| --- | --- |
| An adaptive solver | Lanes cannot choose their own steps cheaply. Not built. |
| Substeps of at most 0.1 ms, with the two stages as they are | The kink at the threshold leaves an error that I estimate at 0.1 mV. Not built. |
| Those, and 32 exactly solved stages for a substep that touches the threshold (chosen) | See below. |

The largest error in mV after one step of 0.101 to 5 ms, against Runge-Kutta at 0.1 µs (`Conductances.AreAsExactAtLongStepsAsAtShortOnes`):

| g_ex, g_in in nS | Threshold | Before, at 0.1 ms | Before, at 0.5 or 1 ms | Now |
| --- | --- | ---: | ---: | ---: |
| 20, 0 | | 2e-8 | 0.004 | 3e-8 |
| 300, 100 | | 2e-5 | 0.3 | 2e-5 |
| 1,000, 1,000 | | 0.002 | 0.6 | 8e-4 |
| 600, 150 | crossed twice | | | 4e-5 |
| 1,500, 1,000 | crossed twice | | | 3e-4 |
| 10,000, 20,000 | crossed twice | | | 0.14 |

Against NEST 3.10, 40 neurons ran for 1 s under random inputs of 5, 20 and 100 nS, at steps of 0.5, 1 and 2 ms. All nine records, of 15,526 spikes,
are now NEST's. Before, each had 5 to 485 spikes that only one side had.

The columns "before" are from the report of the fault, over two steps. CPU seconds for 10,000 driven neurons at 22 Hz over 2 s, on a loaded machine:

| | Step of 0.1 ms | Of 1 ms |
| --- | ---: | ---: |
| Before | 0.34–0.44 | 0.09–0.15 |
| A branch to the substeps in the one kernel | 0.50–0.53 | 1.8–2.2 |
| A kernel for each, and a tighter test for the threshold (chosen) | 0.42–0.49; in four longer runs 0.66–0.79, against 0.62–0.80 before | 1.2–1.8 |

I had expected a rare branch to a call to cost nothing. At 1 ms, 0.45 s are the substeps and the rest is the 32 stages. Most of those are for neurons
that go on to fire; a first pass could find and spare them, but that is not built.

## Was it one file?

`src/simulator/neurons/iaf_cond_exp-inl.hpp`, and two lines in `list-inl.hpp`. The parser, the vector kernel, the
reference, checkpoints and `from_nest()` needed no change.

## Speed

`bench/features/conductances.py`, 500 ms on 4 threads of a busy machine, in turns with NEST 3.10. Both gave the same number of spikes.

| Neurons | Multimeter on 1,000 | NEST, s | spikemux, s |
| ---: | --- | ---: | ---: |
| 4,000 | no | 1.4, 2.1, 4.4 | 0.04, 0.08, 0.12 |
| 4,000 | yes | 1.3, 1.4, 2.6 | 0.05, 0.06, 0.37 |
| 20,000 | no | 7.3, 10.2 | 0.10, 0.48 |
| 20,000 | yes | 7.4, 8.7 | 0.10, 0.11 |

## How close `iaf_cond_exp` is to NEST

V is integrated by a stable method of fourth order, in substeps of at most 0.1 ms. At that step, the single neurons of the tests give NEST 3.10's spikes. V is within 0.00005 mV of NEST's for weights of up to 20 nS,
and within 0.005 mV at 1,000 nS or a `tau_syn` of 0.02 ms. NEST's own solver can be further from the true solution: 0.0007 mV under dense input at a `C_m` of 50 pF, and 0.03 mV where V falls back from the threshold at 1,000 nS.
