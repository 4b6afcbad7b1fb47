# Bug 1460: a weight of -0.0 was refused under a negative `Wmax`

**Found** before 0.9.0 by a model that tested the new learning rules against NEST 3.11.

**How it showed.** `stdp_nn_symm_synapse` with `weight = -w * mask` raised a `NESTError` that NEST does not raise. Under a positive `Wmax`, -0.0 passed although NEST raises.

**Cause.** This rule compares sign bits in NEST. The other two `stdp_nn` rules compare with `>= 0`, and all three had been given that test.

**Fix.** Each rule has its own row in `nest_rules/demands.py`.

**Test.** The lines with `stdp_nn` in `tests/data/pynest/calls.txt`.
