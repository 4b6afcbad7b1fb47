# Bug 2589: an `aeif` neuron with a `Delta_T` of 0 fires fewer spikes than in NEST

**Open** for a `Delta_T` of 0. **Found** by a model that tested 0.10.0.

**How it showed.** One neuron fired 1,740 times where NEST's fired 1,787 times, and with a low `V_peak` 311 times for 307. The README said "a step apart".

**Which is right.** Both were compared with Runge-Kutta in steps of at most 1 µs, with each reset found by bisection. Each cell has the spikes in 2 s, and the most steps by which one is off.

| Case | Model | Exact | NEST 3.11 | spikemux |
| --- | --- | ---: | ---: | ---: |
| The defaults | All four | 64 to 69 | Equal | Equal |
| `V_peak` −48 | All four | 311 | 307 (285) | 311 (0 or 1) |
| `Delta_T` 0 | `aeif_cond_alpha` | 74 | 74 (3) | 74 (15) |
| | `aeif_cond_exp` | 66 | 66 (18) | 66 (18) |
| | `aeif_psc_alpha` | 73 | 73 (1) | 73 (1) |
| | `aeif_psc_exp` | 66 | 66 (4) | 66 (10) |
| And `V_reset` −52, `b` 0 | `aeif_cond_alpha` | 1,833 | 1,787 | 1,740 |
| | `aeif_cond_exp` | 1,641 | 1,590 | 1,566 |
| | `aeif_psc_alpha` | 1,826 | 1,792 | 1,734 |
| | `aeif_psc_exp` | 1,639 | 1,599 | 1,565 |

With a low `V_peak`, spikemux is right and NEST is late. That bug was in the manual, which now gives the true difference.

**Cause of the rest.** With a `Delta_T` of 0, spikemux resets V at the end of the step. NEST resets it at the end of its solver's substep, which is the same until an input makes it divide the step.

**What a fix must weigh.** No code was tried.

- An exact reset is two coefficients in `adaptive_exponential-inl.hpp` and one condition in each `aeif_psc` text. By the table it would be about as far from NEST as today, on the other side. And it would lose NEST's spikes for a neuron without input, which are equal today and which the tests demand.
- Only NEST's own control of the step size gives its spikes in both cases. That needs a second solver for these neurons, and one more stored variable.

**Test.** `tests/python/test_aeif_resets.py`, with an expected failure.
