# Bug 632: the errors of two conductance models added up beyond their bound

**Found** in 0.7.1 by a model that had not written the code, in its test of models.

**How it showed.** With a `tau_syn_ex` of 0.02 to 0.1 ms and a spike in every step, V was off by up to 0.000037 mV. The bound is 0.000005 mV.

**Cause.** Each span's error was bounded, but errors of one sign add up over the membrane's time constant.

**Fix.** A neuron with a conductance of less than two steps gets a tolerance in proportion to its leak, so that the errors stay below about 0.000002 mV together. The `aeif` models share that.
Such a neuron needs more spans, by the eighth root of the factor, and its last digits change. A smaller tolerance for all would have changed the bits of every such model. Old runs keep the quirk `loose_series`.

**Test.** `tests/cli/models/test_extreme_neurons.py`: `the_errors_of_a_fast_conductance_do_not_add_up`.
