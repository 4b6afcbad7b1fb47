# Bug 1304: another seed gave the same noise

**Found** in 0.8.2 by a model that had not written the code, in its test of the promises.

**How it showed.** A script seeded its network, and then its noise. Its written model gave the same Poisson spikes with `--seed 1` and `--seed 2`.

**Cause.** A later `rng_seed` was written as `draws.seed`, which no run's seed changes.

**Fix.** It is written as `later_seed`, beside the script's `first_seed`. Under the first seed it counts as it is, so the model gives the script's spikes. Under any other it is mixed with that.
Draws that had one seed in the script still share one, so its repeated trials stay repeats.

A plain offset from the first seed would have needed one key. But for a script with the seeds 1, 2, 3, the runs with `--seed 1` and `2` would then have shared two trials' noise.

Models that 0.8.2 wrote cannot be told from a user's `draws.seed`, and must be written again. For the values that a model lists, see [bug 1425](1425-another-seed-keeps-listed-draws.md).

**Test.** `tests/python/test_nest_seeds.py`.
