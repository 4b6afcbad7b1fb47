# Bug 2589: an `aeif` neuron with a `Delta_T` of 0 fires fewer spikes than in NEST

**Found** by a model that tested 0.10.0.

**How it showed.** One neuron fired 1,740 times where NEST's fired 1,787 times, and with a low `V_peak` 311 times for 307. The README said "a step apart".

**Which is right.** Both were compared with Runge-Kutta in steps of at most 1 µs, with each reset found by bisection. Each cell has the spikes in 2 s, and the most steps by which one is off.

| Case | Model | Exact | NEST 3.11 | 0.11.0 |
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

**Cause of the rest.** With a `Delta_T` of 0, spikemux reset V at the end of the step. NEST resets it at the end of its solver's substep, which is the same until an input makes it divide the step.

**Fix.** Without a `Delta_T` and a `t_ref`, the peak is `V_th`, and the reset comes at that moment. All eight cells of the table now have the exact solution's number.

| Option | Result |
| --- | --- |
| **The exact reset** | Chosen. It is the rule of every other `Delta_T`. Its price is that a neuron without input no longer has NEST's spikes: 1,529 for NEST's 1,451 in the fast case. There NEST is late too. |
| NEST's own control of the step size | Not built. It would copy an error of 2 to 5%, and needs a second solver and one more stored variable. |
| The exact reset with a `t_ref` too | Not needed. With a `t_ref` of 0.5 or 2 ms, all four models had NEST's numbers already, so they keep their bits. |

**Found on the way.** With a `V_reset` at or above `V_th` and no rest, the equations have no solution, and NEST fires once in each step of its solver: 280 times, for 167 here. A script is now refused. A model file still fires once in each step, as the manual says.

**The library's texts.** `aeif_psc_alpha` and `aeif_psc_exp` are in NESTML, and a text's digest is part of a model's. A plain mend would have made every stored run of them another model, and left an accepted run with its old text. So the mended text replaces a stored one, and keeps its digest.

**Cost.** 20,000 `aeif_cond_exp` without `Delta_T` took 3.04 to 3.07 s, against 3.00 to 3.03 s. The two `aeif_psc` models find the moment by shortening their solver's steps, so without a `Delta_T` and a `t_ref` they took twice as long. [A faster solver](../speed-of-nestml-neurons.md#the-solver) has brought that down to 1.3 to 1.5 times.

**Test.** `tests/python/test_aeif_resets.py`, `membrane_series_test.cpp` and `test_mistakes_of_0_11.py`. The neuron of `adapting_neurons.py` that has no `Delta_T` got a `t_ref`.
