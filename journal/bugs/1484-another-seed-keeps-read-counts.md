# Bug 1484: another seed kept what a script had made from a random count

**Found** before 0.9.0 by a model that had not written the code.

**How it showed.** A script divided a weight by `nest.num_connections`. Under `--seed 1` its model had 39 connections, and the weight for 30. `max_delay`, and a value drawn before `ResetKernel`, left no `[listed_draws]` either.

**Cause.** Only listing connections counted as reading them, and a reset forgot the lines.

**Fix.** A random count is a read draw. So are `min_delay` and `max_delay`, if a link had to be drawn to find one. The lines outlast a reset.

**Test.** The last two tests of `tests/python/test_nest_seeds.py`.
