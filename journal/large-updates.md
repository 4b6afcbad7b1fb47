# Updating large networks

## The problem

On 32 virtual cores of a Zen 3, the suite's `large_quiet` (2M neurons, 200 synapses each, 1 Hz) took 4.8 core-ns for a neuron's step, three quarters
of it in the update. `cortex_62k` was known to take about 1 ns, so the size was blamed. That was only partly right. On one core of a Zen 5, release
0.5.1's code takes this for an `iaf_psc_exp` with Poisson input, in ns:

| Neurons on the core | AVX-512 | AVX2 |
| --- | ---: | ---: |
| 62,500, as in `large_quiet` | 0.7 | 1.4 |
| 500,000, which come from memory | 1.1 | 1.6 to 1.8 |

So AVX2 costs a factor of two, and memory a quarter to a half. On a busy machine, both take up to half as long again. Instructions therefore mattered
as much as bytes.

## The roofline

For one step of an `iaf_psc_exp` with AVX2, a Poisson mean of 0.4 and sums of 32 bits. A core does four vector operations a cycle.

| Part | Vector operations a neuron | Least cycles | Instructions before, about | Now, about |
| --- | ---: | ---: | ---: | ---: |
| Equations and threshold | 3.25 | 0.8 | | |
| Taking the sums and the count | 2.5 | 0.6 | 11 for both | 8 |
| Philox | 2.3 | 0.6 | 4 | 2.4 |
| From words to counts | 1.5 | 0.4 | 3.3 | 1.7 |
| All | 9.5 | 2.4 | 18 | 12 |

At 3.3 GHz that is 0.72 ns, and 1.0 was measured. The rest is loads, stores and addresses.

| Bytes that leave the core's caches, for each neuron and interval of 15 steps | Before | Now |
| --- | ---: | ---: |
| State, read and written | 32 + 24 | 32 + 24 |
| Poisson counts, read and written | 16 to 20, twice | 4, twice |
| Ids for the draws | 4 | 4 |
| All, for each step | 6.4 | 4.5 |

A time constant for each neuron adds 32 bytes to the interval. The sums, 8 or 16 bytes a step, stay in the second-level cache. With one step an interval, all of the
state moves in every step, and no order of work avoids that.

## What each change gained

One core of a busy Zen 5 with AVX2, in ns for a neuron's step. Each pair is the least or the median of 6 to 9 runs in turns, and medians move by a tenth
with the load. *Bench* is `bench_dynamics`, and the others are the update of whole runs.

| Change | Case | Before | After |
| --- | --- | ---: | ---: |
| Philox with a word in every lane: the upper halves come from one `vshufps`, in swapped order, and the lower from `vpmulld` | Bench `cortex_1953`, least | 1.45 | 1.38 |
| Up to four tails compared in straight code, and four rows narrowed to bytes together | The same | 1.38 | 1.35 |
| Four vectors side by side in Philox | The same | 1.28 | 1.22 |
| Those first two, no overflow test for 32-bit sums that cannot reach the limit, and two vectors side by side | 62,500 neurons, median | 1.92 | 1.55 |
| A group's state and varying coefficients in one stream, prefetched 2 KB ahead | 250,000 with drawn `tau_m`, median | 2.72 | 2.41 |
| Counts drawn into one buffer on the stack; a subgroup keeps only the last block | 500,000, median | 1.88 | 1.75 |
| The next subgroup's ids and counts prefetched | The same | 1.75 | 1.50 |
| Varying coefficients and the current copied before the steps | Bench `drawn_tau_m`, least | 1.86 | 1.46 |

All together, as the least and the median of six. The suite's models have a 32nd of their neurons. The records are those of 0.5.1.

| Model | AVX2: before | after | AVX-512: before | after |
| --- | ---: | ---: | ---: | ---: |
| `large_quiet` | 1.43, 2.28 | 1.01, 1.54 | 0.71, 1.15 | 0.65, 0.83 |
| Drawn shape 104: `iaf_psc_alpha`, 5 steps an interval | 1.61, 2.15 | 1.50, 1.83 | 0.86, 1.27 | 0.82, 1.06 |
| Drawn shape 128: drawn `tau_m` | 1.60, 2.65 | 1.20, 1.62 | 0.99, 1.28 | 0.74, 1.07 |
| 500,000 neurons with four synapses each | 1.63, 2.13 | 1.10, 1.52 | 1.10, 1.20 | 0.73, 0.77 |
| Shape 124's 300 populations with few synapses, one step an interval | 3.70, 5.58 | 2.82, 4.36 | 2.75, 3.85 | 2.28, 3.40 |
| 1,950 `iaf_psc_alpha` | 1.57, 2.27 | 1.33, 2.00 | 0.75, 1.12 | 0.72, 0.92 |
| 2,400 `iaf_psc_exp`, one step an interval | 1.59, 2.17 | 1.43, 1.76 | 1.03, 1.44 | 1.05, 1.37 |

The *after* columns include the windows of one interval for large networks, which came at the same time.

## What failed

- **GCC's scheduling pass** (`interleave_chains.hpp`) did nothing for Philox. Interleaving the vectors in the source did.
- **Copying shared coefficients too** made `iaf_cond_exp` 7% slower with AVX-512, and any copy slowed intervals of one step. Choosing between two copies
  with `?:` kept both in memory, and cost 35%.
- **A run-time number of lines in a block** first made one step an interval a fifth slower, through the addresses alone. Whole blocks at a time won it back.
- **Prefetching and the buffer** only cost where a worker has few neurons, so `stays_cached` turns them off up to 4,096. That limit was estimated from the
  cache's size, not fitted.

## What is left

- With AVX-512, the bench's 500 populations of 4 are 11% slower than before (3.53 to 3.92), in the draws for each small stimulus. Its `microcircuit_2408` is 3% slower.
- Many small populations with one step an interval still take three times as long as one large one. Each subgroup's stimulus has its own tables and arrays.
- Not built: skipping empty sums. In `large_quiet`, one block of eight neurons in six has input in a step, so the branch would often be mispredicted, and
  taking the sums is only a sixth of the operations.
