# The neuron update and its random input

## The problem

Every neuron takes 10,000 steps per second of model time, each with a Poisson count. The microcircuit's interval is one
step, so there a worker's 2,400 neurons should take about 3 microseconds. The bits must be the same at every vector
width.

## Design

- **Tiles** of at most 256 neurons go through an interval step by step, with their state in the first-level cache.
  Constant coefficients stay in registers. Populations with fewer than 32 neurons in a group share a tile, and then have
  arrays for the coefficients in which they differ.
- **The last refractory step** is stored in place of a counter, so it is written only at a spike.
- **Stimuli are functions of the step of arrival.** A delay only shifts the window, so nothing is pending and nothing is
  saved. One Philox block serves four steps of a neuron, and their weighted sums are kept between calls.
- **One Poisson method for every mean:** a table of 64-bit tail probabilities, built from the ratios of neighbouring
  terms with no `exp`. Vectors compare 32-bit words with the common tails, or search them if there are many. About one
  draw in 4,000 or fewer goes on in scalar code, and takes 32 more bits at a tie. Plain 32-bit thresholds would have
  made a rate of 0.001 Hz wrong by 0.1%.
- **No denormal numbers.** Every 64 steps, currents below 2^-500 become 0. A potential is held at that size with its
  sign: set to 0, it would make a neuron with `V_th = E_L` fire, which in NEST it never does. The processor's
  flush-to-zero mode was no option, since it is a state of the host's threads and differs among processors.

## What was measured

`bench_dynamics --benchmark_filter=update`: ns per neuron and step with random input, the best of 11 runs on a shared
3 GHz AMD EPYC with AVX-512. With all cores busy, the first two took 1.8 to 2.3.

| Workload | ns |
| --- | ---: |
| 1,953 `iaf_psc_alpha`, mean 0.31, 15 steps a call | 1.1 |
| 2,408 `iaf_psc_exp` in 8 populations, mean 1.8, one step a call | 1.2 (2.9 microseconds a step) |
| No input | 0.6 |
| `tau_m` drawn for each neuron | 1.5 |
| 500 populations of 4, each with a generator | 2.6 |
| 2,000 spike generators onto one population, mostly idle | 0.6 |
| A spike every ms, with a delay drawn for each target | 5.0 |
| Poisson mean 100 | 2.4 |
| Poisson mean 5,000 | 3.7 |

## What failed

- Large means first had a scalar binary search: 44 ns at a mean of 5,000. Gathers made it ten times faster.
- With the input in a ring of 46 rows, which leaves the second-level cache, 15,625 neurons took 2.2 ns on a quiet
  machine and 5.9 on a busy one, in spite of prefetching. The engine hands over a tile's input in a small block.
- The reference shares the equations, and was expected to be bound by them. It was bound by cache misses in its ring
  of input: prefetching took 100 ms of `cortex_62k` from 38 s to 9 s, though on a less busy machine.
