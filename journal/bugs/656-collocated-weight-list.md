# Bug 656: a list of weights in `CollocatedSynapses` raised an error that NEST does not

**Found** in 0.7.1 by a model that had not written the code, in its test of scripts and the other clients.

**How it showed.** A script that caught it went on without those connections.

**Cause.** The shapes of a plain `syn_spec` were demanded, but NEST takes collocated arrays only flat.

**Fix.** A flat array of the right length is given the rule's shape. Two more false errors went too: a constant `Parameter` above 1 as `p`, and a
spike time that only rounds to 0, which NEST never sends.

**Test.** `tests/python/test_nest_calls.py`, with NEST's outcomes in `tests/data/pynest/calls.txt`: the lines with such a list, with such a `p`, and
with the time 0.00001.
