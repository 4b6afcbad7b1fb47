# Bug 2590: a shortened list of one `gif` neuron kept its adaptation

**Found** by a model that tested 0.10.0. It is the rest of bug 2021.

**How it showed.** One of two neurons got empty `q_sfa` and `tau_sfa`. Its threshold then decayed with 1 ms, where NEST drops it at once.

**Cause.** A list that is shorter than its population's others was padded with a time constant of 1 ms. Only an infinite one zeroes its variable.

**Fix.** The padding is infinite too.

**Test.** `one_neuron_of_several_loses_the_entries_that_leave_its_lists` in `tests/python/test_nest_nestml.py`.
