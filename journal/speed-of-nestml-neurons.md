# The speed of neurons in NESTML: draws and the solver

## The problem

Release 0.11.0 gave each population its own seed. Such neurons then took up to 13% longer than in 0.10.0. A profile showed two `memcmp` for each draw, which asked whether a column has one seed, and more instructions for the neuron's place.

## What was changed

No bit changes.

| Change | Gain by itself |
| --- | --- |
| One pass of vectors asks for the seed. | The `memcmp` had been 2 to 3% of the run. |
| The step and the place go unreduced into the draw, which takes only their lower 32 bits anyway. | Eight instructions fewer in each step. Not timed alone. |
| Four vectors go side by side through `exp`, `log`, the sine and Philox, with the compiler's scheduling pass. | Without that pass, the noisy neuron below took about 10% longer, and `gif_psc_exp` the same. |
| Each step prefetches a part of the next column's state. | 4 to 12% for 50,000 `gif_psc_exp`, and 5 to 7% for 400,000. 100 of them take up to 3% longer. |

These are the processor's milliseconds before the prefetch. The machine was busy, so the three programs ran side by side on one core, three times. One after the other, the load had hidden all differences.

| Neurons | 0.10.0 | 0.11.0 | Now |
| --- | --- | --- | --- |
| 50,000 `gif_psc_exp` | 567, 600, 560 | 595, 620, 579 | 559, 593, 545 |
| 100 of them | 573, 747, 731 | 649, 788, 772 | 615, 726, 734 |
| 50,000 with `random_normal` and `sin` | 442, 424, 500 | 428, 434, 488 | 433, 407, 462 |
| 100 of them | 536, 557, 575 | 542, 562, 599 | 520, 530, 546 |

## The solver

The exact reset of [bug 2589](bugs/2589-aeif-fires-other-spikes-than-in-nest.md) doubled the time of `aeif_psc_exp` without a `Delta_T`. Each spike takes dozens of tries on one vector, and a third of the time went into the solver's own loops, which reloaded their addresses after each store.
Now the stages are unrolled, the addresses are taken once, and one vector has code of its own. An exponential of nothing but zeros is not worked out. The bits are the same. These were timed in the same way:

| Neurons | 0.11.0 | With the new loops | And without those exponentials |
| --- | --- | --- | --- |
| 20,000 `hh_psc_alpha` | 1,087, 1,070, 1,136 | 945, 915, 1,059 | 946, 922, 1,008 |
| 2,000 `aeif_psc_exp` | 1,177, 1,194, 1,213 | 1,044, 1,034, 1,050 | 1,055, 1,042, 1,050 |
| The same without a `Delta_T`, where 0.11.0 reset late | 382, 452, 450 | 692, 795, 766 | 538, 661, 605 |

Finding that reset by a series in the text was not built. A text has no branches at run time, so every `aeif_psc` neuron would pay for it in every step.

## What stands in the way

For `gif_psc_exp`, 41% of the time is plain arithmetic, in which each instruction loads its operands and stores its result. Only compiled code would keep them in registers.
