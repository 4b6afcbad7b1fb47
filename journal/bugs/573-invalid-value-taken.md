# Bug 573: a value that NEST rejects was taken if a later `set` made it valid

**Found** in 0.7.1 by a model that had not written the code, in its test of PyNEST scripts.

**How it showed.** A `V_th` below `V_reset` raised nothing, and stayed once `V_reset` was lowered too.

**Cause.** Such checks were left to the program, which sees only the values at a `Simulate`.

**Fix.** `nest_rules/demands.py` lists what NEST demands of each neuron and synapse, and every `set`, `SetDefaults` and `Connect` applies it. The
first plan was to ask the program. But its conditions are not NEST's: it refuses a negative `g_L`, which NEST takes, and takes a negative `g_ex` of an
`aeif` neuron, which NEST rejects. About 1,100 calls, which crossed each parameter with wrong and right values, then agreed with NEST 3.11 or were
refused. Values that the program draws are still checked only by it.

**Test.** `tests/python/test_nest_calls.py`, with NEST's outcomes in `tests/data/pynest/calls.txt`: the lines with `fails(`.
