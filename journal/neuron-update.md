# The neuron update and its random input

## The problem

Every neuron takes 10,000 steps per second of model time, each with a Poisson count. The microcircuit's interval is one
step, so there a worker's 2,400 neurons should take about 3 microseconds. The bits must be the same at every vector
width.

## Design

- **Subgroups** of at most 256 neurons. Within one, two vectors of neurons (one with AVX2's 16 registers) go through up to 32
  steps with their state in registers. Constant coefficients stay there too. Populations with fewer than 32 neurons in a
  group share a subgroup, and then have arrays for the coefficients in which they differ.
- **The background is bytes.** Where a subgroup's only excitatory stimulus is a `poisson_generator`, its counts go to the kernel as
  a byte for each neuron and step, and a whole interval of them can be drawn while a worker waits.
- **The last refractory step** is stored in place of a counter, so it is written only at a spike.
- **Stimuli are functions of the step of arrival.** A delay only shifts the window, so nothing is pending and nothing is
  saved. One Philox block serves four steps of a neuron, and other stimuli's weighted sums are kept between calls.
- **One Poisson method for every mean:** a table of 64-bit tail probabilities, built from the ratios of neighbouring
  terms with no `exp`. Vectors compare 32-bit words with the common tails, or search them if there are many. About one
  draw in 4,000 or fewer goes on in scalar code, and takes 32 more bits at a tie. Plain 32-bit thresholds would have
  made a rate of 0.001 Hz wrong by 0.1%.
- **No denormal numbers.** Every 64 steps, currents below 2^-500 become 0. A potential is held at that size with its
  sign: set to 0, it would make a neuron with `V_th = E_L` fire, which in NEST it never does. The processor's
  flush-to-zero mode was no option, since it is a state of the host's threads and differs among processors.

## The roofline

Records must keep their bits, so there is no fused multiply-add, and Philox keeps its seven rounds. Zen 5 does four vector
operations a cycle, measured at 3.3 GHz. For one step of eight `iaf_psc_alpha` with a Poisson mean of 0.31:

| Part | Vector operations | Least cycles a neuron | Release 0.2.1 | Now |
| --- | ---: | ---: | ---: | ---: |
| Equations, threshold, overflow test, taking the input | 34 | 1.1 | 1.9 | 1.35 |
| Philox; its first rounds are partly the same in all lanes | 9 | 0.3 | | 0.4 |
| From words to counts, and on to weights | 10 | 0.3 | 1.5 for both | 0.75 |
| All | 53 | 1.7 | 3.4 | 2.5 |

With one step an interval the state cannot stay in registers. It then moves 11 cache lines for eight `iaf_psc_exp`, and the
second-level cache is the limit.

## What was measured

`bench_dynamics --benchmark_filter=update`: `best_ns` for a neuron and step, the least of 12 runs in turns, on one core of a busy
Zen 5 virtual machine. While the core's other hardware thread is busy, both take about 1.5 times as long.

| Workload | AVX-512: 0.2.1 | now | AVX2: 0.2.1 | now |
| --- | ---: | ---: | ---: | ---: |
| 1,953 `iaf_psc_alpha`, mean 0.31, 15 steps a call | 1.03 | 0.76 | 2.12 | 1.64 |
| 1,758 of them, mean 2.1 | 1.15 | 0.84 | 2.36 | 1.72 |
| 2,408 `iaf_psc_exp` in 8 populations, mean 1.8, one step a call | 1.25 | 0.96 | 1.89 | 1.58 |
| No input | 0.57 | 0.41 | 1.25 | 1.01 |
| `tau_m` drawn for each neuron | 1.63 | 1.29 | 2.83 | 2.11 |
| 50 populations of 40, each with a generator | 1.34 | 0.94 | 2.07 | 1.57 |
| 500 populations of 4, each with a generator | 3.05 | **3.56** | 3.80 | **4.27** |
| A spike every ms, with a delay drawn for each target | 0.89 | 0.90 | 1.20 | 1.31 |
| `iaf_cond_exp`, mean 1 | | 1.47 | | 3.45 |

Populations of 4 pay for setting up two loops where there was one, and for looking up a rate that may now change.

| Step, with AVX-512 | First row | Third row |
| --- | ---: | ---: |
| Release 0.2.1 | 1.08 | 1.27 |
| State in registers, one vector at a time, and counts as bytes | 0.87 | 1.18 |
| Two vectors side by side | 0.77 | 1.12 |
| Philox in a loop of its own, tails searched within a vector, and no loop over a single step | 0.76 | 0.96 |

In a whole run, delivery drives the state out of the caches between two updates, which the benchmark does not show. The kernel's time
in `perf`, as a multiple of Philox's in the same run, on 4 to 6 workers of a busy machine (medians of five):

| | `cortex_500k_fanout`, 15,625 neurons a worker | `microcircuit` |
| --- | ---: | ---: |
| As above | 6.2 (4.3–6.3) | 5.3 (4.0–6.8) |
| State prefetched 32 neurons ahead | 4.7 (4.5–5.1) | 4.5 (3.6–4.8) |
| And a kernel for each kind of cell, in place of a branch in each step | 4.2 (4.0–4.9) | 3.7 (3.5–4.5) |

## What failed

- Large means first had a scalar binary search: 44 ns at a mean of 5,000. Gathers made it ten times faster.
- With the input in a ring of 46 rows, which leaves the second-level cache, 15,625 neurons took 2.2 ns on a quiet
  machine and 5.9 on a busy one, in spite of prefetching. The engine hands over a subgroup's input in a small block.
- The reference shares the equations, and was expected to be bound by them. It was bound by cache misses in its ring
  of input: prefetching took 100 ms of `cortex_62k` from 38 s to 9 s, though on a less busy machine.
- The gain from registers was expected to be twofold. The old loop was already within a factor of two of the arithmetic, and
  one vector alone waits for its own last step.
- Two vectors side by side lose with AVX2 (2.08 against 1.97 with one step, no better with 15): their state does not fit.
- Searching the tails within a vector loses for four tails (0.82 against 0.76), and gains little for nine (0.82 against 0.86).
- Walking 30 rows at once is sensitive to their distance. With a power of two, taking a line of input cost 4.6 ns in place of 0.65.
- Drawing inside the kernel was not built. It would save a store and a load of one byte, and could not be done ahead.
