# Bug 659: a pairing more than 28 `tau_plus` apart changes no weight

**Found** in 0.7.1 by a model that had not written the code, in its test of the clients.

**How it showed.** Under additive learning from 0, a target fired 600 ms after its source. The weight stayed 0, and is 9.4e-15 in NEST.

**Cause.** A source's trace counts as 0 once it has fallen to 7e-13 of itself. That bounds how long targets must remember their spikes.

**No bug, but a stated accuracy.** The cut was moved to 708 `tau_plus`, where a double ends. Two of the shipped learning models, scaled down to 2,250 and 3,000 neurons, then ran for 3 s.
Their spikes and their memory stayed the same, but both got other weights, since some source is always silent for 560 ms. So the fix would change the bits of nearly every learning model, and every stored learning run would have to be refused or keep a quirk.
That is worse than an error below 7e-13 of one step, so it was undone. No narrower fix is known: any pairing that is added changes the last digits of ordinary weights too, and a weight can reach 0 in any model that learns additively.

**A second look** asked for a fix that changes only models whose error exceeds what the manual promises. There are none: the manual states the cut, and ordinary pairings differ more from NEST,
since their exponentials are taken within 3e-12. These are the largest differences from NEST 3.11 after one pairing, with a `lambda` of 0.1 and a `tau_plus` of 20 ms:

| `mu` | First weight | 63 lags up to the cut at 560 ms | 4 lags from 561 ms on |
| ---: | ---: | ---: | ---: |
| 0 | 0 | 1.1e-13, at 5 ms | 6.6e-14 |
| 0.4 | 45 | 4.8e-13, at 9 ms | 3.0e-13 |
| 0.4 | 2^-100 | 9.8e-26, at 5 ms | 6.0e-26 |

The loss is large only beside a weight that is itself below about 1e-12 of a step. A later cut just for types that start there would change the bits of every additive model that learns from 0, and still miss weights that fall to 0.

So the manual states the bound: each such pairing is less than 1e-12 of a step. NEST 3.11 confirms it, with 6.6e-13 of a step for the first lag past the cut.

**Test.** `tests/cli/models/test_extreme_neurons.py`: `a_very_late_pairing_is_within_the_stated_error_of_nests`, which has NEST's weights on both sides of the cut.
