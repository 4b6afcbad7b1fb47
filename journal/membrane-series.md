# A solver whose lanes choose their own steps

**The problem.** `aeif_cond_exp`, `aeif_cond_alpha`, `iaf_cond_alpha` and `iaf_cond_exp_sfa_rr` have no exact solution. NEST gives each neuron an adaptive Runge-Kutta-Fehlberg solver.
The adaptive exponential neuron's potential goes to infinity in a finite time, and it is reset at that moment, so no fixed step will do. Yet a neuron's bits may depend on neither
its neighbours in a vector nor the vector's width.

## Options

Only the last was built. The others' costs are estimates from counting operations.

| Method | Verdict |
| --- | --- |
| [The two exact stages of `iaf_cond_exp`](conductances.md) | They need an equation that is linear in V. Their error control took four bugs to get right, and it leans on conductances that only fall. |
| NEST's method, with a step size in each lane | Six exponentials in a row for each attempt. Attempts are thrown away, the step size is state to save, and the moment of a crossing needs a search of its own. |
| **A Taylor series of ninth order** | Chosen. The terms follow from the equation one by one, with one exponential for each span. The last two give the span's length before it is made. |

The order is nine because the length then goes with the eighth root of the error, which three square roots give. No other order was timed.
`iaf_cond_exp` keeps its own method, since it must keep its bits.

## Details that mattered

- **Crossings.** The series bounds the path by a parabola, and a span ends where that parabola passes the threshold. So the potential cannot cross and come back unseen, and no root finder is needed.
- **The end of the upswing.** A neuron counts as at its peak 1e-7 ms before its potential would be infinite. Otherwise the ninth power of its slope would overflow at a small `Delta_T`.
- **A `Delta_T` of 0** fires at the end of a step. NEST's solver sees no kink at that threshold, so it mostly resets there too. An exact reset would drift from NEST's spikes.
- **Several spikes in a step** are sent, as in NEST. The first version listed the repeats ahead of the step's other spikes, but the engine relies on the neurons' order within a step.
  The comparison with NEST passed. The random models then gave a record in the wrong order, and a run that hung in the exchange.
- **The method is explicit,** so a huge conductance needs many spans. After 16,384 in one step the run stops with an error, where it would otherwise seem to hang.

## Errors

`tests/reference/membrane_series_test.cpp` runs 64 cases of 100 ms against Runge-Kutta at 1 µs or less. The bounds that I had guessed were too tight in six of them.

| Models | Largest distance |
| --- | --- |
| The two `iaf`, at a `tau_syn` from 0.2 ms and up to 10,000 nS | 5.4e-7 mV |
| The same at 0.02 ms | 2.9e-6 mV, which may be the yardstick's own error |
| `aeif`, over 597 spikes | A shift of 4e-5 ms |
| `aeif` at a `Delta_T` of 0.01 mV | About 2e-5 mV |

In `tests/data/pynest/adapting_neurons.py`, 13 coupled neurons of all four models give exactly NEST 3.11's spikes over 250 ms. [The benchmarks](../docs/builders/benchmarks.md#neuron-models-beside-nest) have the speed.

## The lists of `glif_psc`

Its after-spike currents are lists whose length is not the number of ports. A second count in a neuron's shape would have reached the kernels, the reference, checkpoints and branches.
So each list is four ordinary parameters of one name, and the unused ones are idle. The Allen Institute's models have two. The price is that limit, and four currents for every neuron:
10,000 of them with Poisson input take 2.5 ns for a neuron and step. NEST ignores `asc_init`, and goes by the length of `ASCurrents` even where the other lists differ; scripts that depend on the latter are refused.
